# L5: `floe down` skipped the freeze of a cluster whose directory was renamed

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** It exited with 0, left the nodes running and deleted their sockets.
- **Cause:** Node processes were recognized only by the path in their arguments.
- **Fix:** The process that listens on a node's socket is that node too. `floe up` uses the same check.
- **Test:** `test_down_freezes_a_cluster_whose_directory_was_renamed` in tests/test_stopping_nodes.py.
