# H45: An export failed when its node detached, and `FLOE_LAST_CUT` was not found

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** An export to a slow pipe exits 1 when the node that serves it detaches. `floe_open_snapshot(FLOE_LAST_CUT)`
  returned `FLOE_NOT_FOUND` during checkpoints.
- **Cause:** The lease of an image ends with its node's membership. The library asked for the last cut and then opened it, and it
  could expire in between.
- **Fix:** The library asks again while the last cut keeps changing. The export continues at its offset through another node, which
  takes the lease over as in [H8](H8-snapshot-ends-at-drop.md).
- **Test:** `ClientTest.SnapshotOfTheLastCutFollowsCheckpoints` in tests/client/client_test.cc, and
  `test_export_outlasts_a_detach_of_its_node` in tests/bindings/test_snapshot_lifetime.py.
