# L951: A node that woke after its loss continued a rollback, over the job's newer output

State: fixed

**Found by** an independent tester (a model). 198 of 200 MiB of a finished job's result were reverted.

**Cause.** The thread checked no lease.

**Fix.** The fence of [L950](L950-second-restore-races-with-file-rollback.md) blocks while the node has no lease, and is checked before each block of 64 KiB.

**Limit.** A node that is paused between the check and its system call still makes that one call. The rollback of a job that has ended is part of the restore,
in which no node has a lease, so it stops only once the node learns of its loss.

**Test.** `test_node_that_wakes_after_its_loss_does_not_continue_a_rollback` in tests/bindings/test_rollback_losses.py;
`RollbackWritesNoBlockOnceItsFenceHasFailed` in src/linux/files/file_rollback_test.cc.
