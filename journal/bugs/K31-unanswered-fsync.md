# K31: `floe down` failed after a FUSE server left an `fsync` unanswered

State: fixed

**Found by** a developer (a model), who documented it as a limit.

**Cause.** SIGKILL does not end a request that a FUSE server has accepted. `floe down` waited 60 s for the last thread of each node.

**Fix.** That thread has its own descriptor table, so it holds no socket or lock. It has a known name, and a killed node with only such
threads counts as ended. Its memory stays allocated until the server answers or ends.

**Not changed.** `floe down` still fails, after its freeze, if a task itself cannot be killed: its pending write could change a file
after a restore.

**Test.** `test_unanswered_fsync_blocks_no_shutdown` in tests/test_kernel_refusals.py.
