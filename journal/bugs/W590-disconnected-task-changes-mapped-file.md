# W590: A disconnected task changed a mapped file after a rollback

State: fixed

**Cause.** A machine is paused between its task's `floe_disconnect` and exit, and wakes after the job has run again elsewhere. The disconnect has
ended the process's own suspension, so it races with the node's `LeaseWatchdog`. A system call that changes a file waits for the lease in the
`FileObserver`, but a store to a shared mapping makes no call. No file is named.

**Fix.** A process that has called `floe_run_task` keeps its lease timers after the disconnect (`client/lease/retained_fence`). As before, only the
node suspends a process that is not connected and has not called it, or whose main thread has exited.

**Test.** `test_disconnected_task_of_a_dropped_node_changes_no_file[mapping]`.
