# H45: An export fails when its node detaches, and `FLOE_LAST_CUT` was not found

State: partly fixed

- **Found by:** An independent tester (a model).
- **How it showed:** An export to a slow pipe exits 1 when the node that serves it detaches. `floe_open_snapshot(FLOE_LAST_CUT)`
  returned `FLOE_NOT_FOUND` during checkpoints.
- **Cause:** The lease of an image ends with its node's membership. The library asked for the last cut and then opened it, and it
  could expire in between.
- **Fix:** The library asks again while the last cut keeps changing. The export still fails, and says so. A detach has a deadline
  and cannot wait for it, so another node would have to take the lease over.
- **Test:** `ClientTest.SnapshotOfTheLastCutFollowsCheckpoints` in tests/client/client_test.cc, and the expected failure
  `test_export_outlasts_a_detach_of_its_node` in tests/bindings/test_snapshot_lifetime.py.
