# H334: `floe down` left a node whose directory was deleted

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** `floe down` exited 0 while that node kept running, and the next `floe up` waited for it.
- **Cause:** Commands knew a node only by the pid file and the socket in its directory.
- **Fix:** Without a pid file they search the processes for its arguments and for the cluster id, which `floe up` puts in its
  environment. The id spares a cluster that was moved from the same path. `floe down` asks no halt permit of a node that has no socket.
- **Cost:** One pass over /proc if a node has no pid file.
- **Test:** `test_down_stops_a_node_whose_directory_was_deleted` and
  `test_new_cluster_spares_the_nodes_of_one_that_was_moved_from_its_path`.
