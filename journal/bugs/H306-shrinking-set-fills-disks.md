# H306: The migration that restores rack tolerance filled half of the disks

State: fixed

- **Found by** an independent tester (a model) as a regression from the fix of [L310](L310-unnamed-racks-lose-tolerance.md). The fix of [L1](L1-rack-tolerance-ends.md) had the same
  fault for named racks. After growth from 21 to 24 nodes with disks 60% full, the migration failed for ever, and writers stalled.
- **Cause.** A set that splits keeps all its stripes. Its members fell from 21 to 12, and nothing checked that they had room.
- **Fix.** No ordinary plan removes members to end an exposure. The leader commits that plan separately, once its estimate leaves every disk under 90% full.
- **Cost.** Until then the status is `UNPROTECTED` and names the rack. That is part of what remains of L1.
- **Test.** `CrowdedGrowthTest` in sim/unnamed_rack_test.cc. Its case with rack names was seen failing without the fix, and the tester's script showed the other.
- **What failed.** The first fix never started if Floe's own two cuts took the room, as a second tester (a model) found. Now the optional cuts expire for it.
  Its estimate also assumed equal shares, and a disk filled in `PreviousCutExpiresToMakeRoomForAShrinkingSet`. It now allows for a fragment of every stripe.
