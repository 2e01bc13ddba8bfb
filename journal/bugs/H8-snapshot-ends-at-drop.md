# H8: A snapshot ends when its node is dropped

State: partly fixed

- **Found by:** An independent tester (a model).
- **How it showed:** After its node had rejoined, or after a restore, each read returned `FLOE_INVALID_ARGUMENT`, "an export of 0
  bytes".
- **Cause:** A drop releases the node's images, so that a dead node holds no disk space. The node took an unknown export for an
  empty one.
- **Fix:** The status is `FLOE_ROLLED_BACK`, with the cause. The snapshot still ends: keeping it needs a lease that outlives its
  node for a bounded time.
- **Test:** `test_snapshot_that_a_restore_has_ended_reports_the_rollback`, and the expected failure
  `test_snapshot_outlasts_a_drop_of_its_node`, in tests/bindings/test_snapshot_lifetime.py.
