# L67: `restore` discarded a readable space for a cut that `verify` had refused

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** After one node's restart, `floe restore` exited with 0, and readable pages gave SIGBUS.
- **Cause:** A restarted node served no fragments, so the check only counted disks. A restarted leader checked nothing.
- **Fix:** A restarted or dropped node serves reads and verifications (`store/standby_holder`) once a heartbeat or the check asks for
  them, and the readers may call a dropped node for as long as the check lasts. A node without a store, leader or not, has another
  check the cut. No check decides by counting disks.
- **Cost:** Such a restore reads the whole cut first, and twice if it needs a dropped node.
- **Tests:** `RestoreChecksTheDiskOfARestartedNode` and `RestoreCheck.*` in `sim/failed_disk_test.cc`, and
  `test_restore_checks_the_disk_of_a_dropped_node` in `tests/test_failed_disks.py`.
