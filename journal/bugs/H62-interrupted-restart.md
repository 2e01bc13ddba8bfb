# H62: An interrupted `floe up --node` leaves its nodes detached

State: open

**Found by** an independent tester (a model). After Ctrl-C or a timeout of a restart of three nodes of four, every cut is on one
disk. The status says so.

**Cause.** The command detaches the nodes first, and ends those that it has started if it fails.

**Proposed fix.** Leave the restarted nodes running. Not tried yet: a failed `floe up` also promises to leave no process.

**Test.** `test_interrupted_restart_leaves_every_node_active`, an expected failure.
