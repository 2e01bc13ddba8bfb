# L66: One failing disk of three, or one failed directory sync, defeated the freeze

State: partly fixed

- **Found by:** an independent tester (a model).
- **How it showed:** The status was `PROTECTED`, and the alarm's freeze failed.
- **Cause:** Every stripe and every publication needed all three disks. A failed `fsync` of the directory was remembered until a
  restart.
- **Fix:** A node probes its disk after an error, and notices an operation that hangs. The leader records the failure, which takes
  the disk out of the placement map and of the seals that it awaits. A failed directory sync fails only the entries that changed
  before it.
- **Cost:** Such a freeze has a redundancy of 1. A hang takes 8 to 9 s to detect, so on three nodes or fewer it still defeats a
  shorter deadline. `Member` has a new field.
- **Test:** `FreezeCompletesIfTheDiskFailsAtTheAlarm` in `sim/failed_disk_test.cc`; the first two tests in
  `tests/test_failed_disks.py`.
- **Open:** On two nodes, a failure of the only controller's disk ends its etcd, no leader forms, and the freeze fails. No fix was
  attempted. `test_freeze_completes_without_the_disk_of_the_only_controller` is expected to fail.
