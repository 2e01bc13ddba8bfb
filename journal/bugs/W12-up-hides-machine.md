# W12: `floe up --nodes` hid the node of an invited machine

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** `floe detach 3` then exited with 0 for a node of the new cluster.
- **Cause:** Creation did not look for `node.toml`.
- **Fix:** It is refused. Commands also refuse a directory in which a machine's node has run beside a local cluster.
- **Test:** `test_up_creates_no_cluster_in_the_directory_of_an_invited_machine` in tests/test_command_files.py.
