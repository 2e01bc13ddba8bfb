# L68: A power-on went ahead with one corrupt disk and two late nodes

State: fixed

- **Found by:** the simulator, in seed 30001976, and then an independent tester (a model).
- **How it showed:** The restored job failed with SIGBUS, although the late nodes had intact fragments.
- **Cause:** The restore only looked the fragments up in the holders' indexes.
- **Fix:** With no parity left, a restore and the check before a rollback read every checksum. An access that needs the disk of a
  node that was left out waits for it.
- **Cost:** Such a restore reads the whole cut first.
- **Test:** `CorruptDiskWaitsForTwoUnmountedOnes` in `sim/stale_state_test.cc`.
