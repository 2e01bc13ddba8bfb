# W758: The writes of a node on the file server were never undone

State: fixed

**Found by** an independent tester (a model). The job was rolled back onto a client, and two records repeated.

**Cause.** That node logged the files as local to its machine, and other hosts skip such entries.

**Fix.** A host applies another machine's local entries for the paths that it reaches through a file server. The other hosts then omit those paths.

**Test.** `test_writes_of_a_node_on_the_file_server_are_undone_by_a_client` in tests/bindings/test_undo_log_faults.py.
