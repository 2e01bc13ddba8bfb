# W24: A disk that failed all I/O counted as intact

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** A freeze reported a redundancy of 2, and two more lost disks lost it.
- **Cause:** Failed appends and seals were only logged.
- **Fix:** The disk counts as lost from its first error until a probe succeeds, and its fragments migrate to the other disks.
- **Cost:** One migration when the disk fails, and one if it works again. An idle disk is not probed.
- **Test:** `CountsAsLostUntilItsFragmentsAreOnOtherDisks` in `sim/failed_disk_test.cc`.
