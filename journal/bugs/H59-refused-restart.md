# H59: A refused `floe up --node` of all nodes left every cut on one disk

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** It exited with 1, and had detached three nodes of four.
- **Cause:** The detach took as many nodes as could leave, and the command then gave up.
- **Fix:** A list with every active node is refused first. After any other partial detach, the detached nodes are started again with their old settings.
- **Test:** `test_refused_restart_leaves_every_node_active` in tests/test_stopping_nodes.py.
