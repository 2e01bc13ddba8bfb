# L102: A disk with no space for its seal defeated the freeze of three nodes

State: fixed

- **Found by:** The fault campaign, once it filled disks.
- **How it showed:** Another program filled one disk of three, and also took the space that the node released for its seal. The alarm's freeze failed at its deadline.
- **Cause:** The leader took the disk out of the placement map, but the publication of that map waited for the disk's seal.
- **Fix:** A publication does not wait for an excluded disk whose last seal failed for lack of space.
- **Cost:** Such a cut has two seals, as it has two copies.
- **Tests:** `FullDiskSeal.AlarmCompletesOnTheOtherTwoDisks` in sim/full_disk_seal_test.cc, and the campaign's `alarm-disk`.
