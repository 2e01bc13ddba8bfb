# L100: A sweep kept a freeze from leaving out a hung disk

State: fixed

- **Found by:** The simulator, once it drew a hung disk at the alarm of three nodes.
- **How it showed:** The freeze was still flushing at its deadline.
- **Cause:** A cycle that [L42](L42-readers-starve-the-flush.md)'s fix had closed. The flush needed a placement map without the disk, the map needed the lock of a sweep,
  and the sweep's read of a cut's root was paused for the flush.
- **Fix:** A sweep that waits for a stop point, a root or its marks ends as soon as the map must change. It is then repeated, also within the same freeze.
- **Cost:** The marks of such a sweep are computed twice.
- **Test:** `SweepDuringFreeze.YieldsToTheRemovalOfAHungDisk` in sim/sweep_during_freeze_test.cc.
