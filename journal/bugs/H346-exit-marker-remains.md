# H346: A killed node left its exit marker in /dev/shm

State: fixed

**Found by** a developer (a model). A node that got SIGTERM and then SIGKILL left an empty file `floe-exit-*` until the next boot.

**Cause.** Only the node removed it.

**Fix.** The sweeper of the tasks, which outlives the node, removes it. A node that has never run a task has no sweeper, and creates no marker.
The file still remains if the sweeper is killed too.

**Test.** `test_node_that_is_killed_during_its_exit_leaves_no_exit_marker`.
