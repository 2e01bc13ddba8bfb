# W590: A disconnected task changed a mapped file after a rollback

State: open

**Cause.** A machine is paused between its task's `floe_disconnect` and exit, and wakes after the job has run again elsewhere. The disconnect has
ended the process's own suspension, so it races with the node's `LeaseWatchdog`. A system call that changes a file waits for the lease in the
`FileObserver`, but a store to a shared mapping makes no call. No file is named.

**Test.** `test_disconnected_task_of_a_dropped_node_changes_no_file[mapping]`.
