# H252: The status did not name the read-only disks that blocked a power-on

State: fixed

- **Found by:** an independent tester (a model), as a lead, which a developer (a model) reproduced.
- **How it showed:** The reason alternated between `starting etcd` and `waiting for nodes 1, 2`, although those nodes ran. With
  three failed disks, a cut failed with `the leader is starting`.
- **Cause:** A formation treated a refused promise as silence, and a leader that could not publish named no cause.
- **Fix:** Both name the nodes and the error of a disk.
- **Cost:** None. The power-on still waits while half of the disks, or three, are read-only: a promise that is not durable could
  give the cluster two leaders.
- **Test:** `test_status_names_the_read_only_disks_that_block_a_power_on` in tests/test_power_on_progress.py;
  `EveryNodeNamesTheFailedDisksThatBlockAPowerOn` and `LeaderThatCannotPublishNamesTheFailedDisks` in sim/controller_disk_test.cc.
