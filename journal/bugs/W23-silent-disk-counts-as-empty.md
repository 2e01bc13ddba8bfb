# W23: A new leader refused a region that fits

State: fixed

Found by an independent tester (a model). After the leader's death, a region of 4 KiB got `FLOE_NO_SPACE`.

**Cause.** A holder that had not answered the new leader counted as a disk of 0 bytes.

**Fix.** The record keeps the size of each disk as of the last restore, which stands in for a missing report.
A creation that still does not fit waits until every holder has reported or is dropped.

**Cost.** A refusal for space takes at least 0.5 s.

**Test.** `UnequalDisks.NewLeaderDoesNotCountASilentDiskAsFull` in `sim/unequal_disks_test.cc`.
