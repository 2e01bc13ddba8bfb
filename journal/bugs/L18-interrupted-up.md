# L18: An interrupted `floe up` killed a node that had acknowledged writes

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** `floe up --node 3-4` waited for node 4, and Ctrl-C left the cluster `degraded`.
- **Cause:** A node whose launcher ended without a commit killed its process group.
- **Fix:** It exits as on SIGTERM, and the command waits for that. This covers a power-on too. New nodes that a freeze keeps as members lose their `absent` marker.
- **Cost:** A failed `floe up` can take up to twice the deadline to return, and leaves the cluster frozen if its nodes cannot detach.
- **Test:** `test_interrupted_up_keeps_the_writes_of_a_node_that_already_serves` in tests/test_stopping_nodes.py.
