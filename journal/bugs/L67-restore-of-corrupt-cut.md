# L67: `restore` discarded a readable space for a cut that `verify` had refused

State: partly fixed

- **Found by:** an independent tester (a model).
- **How it showed:** After one node's restart, `floe restore` exited with 0, and readable pages gave SIGBUS.
- **Cause:** A restarted node served no fragments, so the check only counted disks. A restarted leader checked nothing.
- **Fix:** A restarted node serves reads and verifications (`store/standby_holder`). A restarted leader has another node check the
  cut. The check still only counts disks if the cut needs a dropped node that answers, or a restarted node while there is no
  leader.
- **Cost:** Such a restore reads the whole cut first.
- **Test:** `RestoreChecksTheDiskOfARestartedNode` in `sim/failed_disk_test.cc`.
  `test_restore_checks_the_disk_of_a_dropped_node` in `tests/test_failed_disks.py` is expected to fail.
