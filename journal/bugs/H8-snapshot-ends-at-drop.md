# H8: A snapshot ended when its node was dropped

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** After its node had rejoined, or after a restore, each read returned `FLOE_INVALID_ARGUMENT`, "an export of 0
  bytes".
- **Cause:** A drop releases the node's images, so that a dead node holds no disk space. The node took an unknown export for an
  empty one.
- **Fix:** After a restore the status is `FLOE_ROLLED_BACK`, with the cause. A drop or a detach only orphans the lease of the image.
  libfloe connects again and presents the lease and the image's root, and the leader gives the lease to that node.
- **Cost:** An orphaned image keeps its disk space, and prevents compaction, for an hour or until the disks are short of space.
- **Tests:** `test_snapshot_that_a_restore_has_ended_reports_the_rollback` and `test_snapshot_outlasts_a_drop_of_its_node`, in
  tests/bindings/test_snapshot_lifetime.py, and `ImageOutlastsItsNodeForAnHour` in sim/export_during_detach_test.cc.
