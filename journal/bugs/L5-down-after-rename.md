# L5: `floe down` skipped the freeze of a cluster whose directory was renamed

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** It exited with 0, left the nodes running and deleted their sockets.
- **Cause:** Node processes were recognized only by the path in their arguments.
- **Fix:** The process that listens on a node's socket is that node too. `floe up` uses the same check.
- **Cost:** Once the nodes have seen the move, their disks count as lost, so `floe down` refuses and names the cause until the directory is back.
- **What failed:** The first test expected the freeze, and so passed only if `floe down` came before the next heartbeat. Its replacement waits for that heartbeat.
- **Test:** `test_down_loses_no_write_of_a_cluster_whose_directory_was_renamed` in tests/test_stopping_nodes.py.
