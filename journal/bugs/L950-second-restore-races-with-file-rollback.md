# L950: A second restore raced with the first one's file rollback

State: fixed

**Found by** an independent tester (a model). With no fault, about 75 of the 100 files of the restored cut were deleted.

**Cause.** The rollback runs on a thread that nothing cancelled or awaited.

**Fix.** Each such thread has a fence, which it checks before every change. The end of a generation or of a group cancels it, and the restore waits for the
thread as for killed processes, for at most 10 s. A host also runs a job's rollbacks one at a time, and refuses one from before the group's last rollback.

**Rejected.** A lock in the log directory: a paused node would keep it, and some file servers have none.

**Test.** `test_restore_ends_the_file_rollback_of_the_previous_one` in tests/bindings/test_rollback_losses.py.
