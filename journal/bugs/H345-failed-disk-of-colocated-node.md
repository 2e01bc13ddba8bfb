# H345: A node's failed disk counted as unsynced files of other nodes of its machine

State: fixed

**Found by** an independent tester (a model). The status stayed `UNPROTECTED`, and those nodes could not be detached.

**Cause.** A node that has run a task syncs every writable file system. It omitted only its own dedicated disk.

**Fix.** It also omits a file system that is mounted only at the disk directory of another node of its local cluster, unless a task is known to use it.
It compares only paths, since that disk may hang. So it does not recognize a disk that `disk_directory` or a symbolic link puts elsewhere.

**Test.** `test_failed_disk_of_another_node_is_no_unsynced_file_of_a_task`.
