# W590: A disconnected task changed a mapped file after a rollback

State: partly fixed

**Cause.** A machine is paused between its task's `floe_disconnect` and exit, and wakes after the job has run again elsewhere. The disconnect has
ended the process's own suspension, so it races with the node's `LeaseWatchdog`. A system call that changes a file waits for the lease in the
`FileObserver`, but a store to a shared mapping makes no call. No file is named.

**Fix.** A process that has called `floe_run_task` keeps its lease timers after the disconnect (`client/lease/retained_fence`). As before, only the
node suspends a process that is not connected and has not called it, or whose main thread has exited.

**Test.** `test_disconnected_task_of_a_dropped_node_changes_no_file[mapping]`.

**Second fix.** An independent tester (a model) had such a process store after the rollback: a child, or a program that the task had executed. No lease can stop that
store, so a rollback now names every file of its cut that the job has since mapped for writing, changed or not.

**Third fix.** The rollback now moves such a file to a new inode, which the old mapping cannot reach. That copies all of it. A file with other hard links, or
with no room for the copy, keeps its inode and is named. The test is `test_mapping_from_before_a_restore_cannot_change_the_file_unless_that_is_named`.
