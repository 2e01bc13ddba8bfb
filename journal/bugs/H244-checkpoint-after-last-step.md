# H244: `floe_checkpoint` after a task's last step waited for itself

State: fixed

**Found by** an independent tester (a model). The call failed after half the deadline, and an alarm in that time saved the job as `interrupted`.

**Cause.** The cut waits for the process to exit, and the call was refused only inside `floe_run_task`.

**Fix.** It is refused in any process that has called `floe_run_task`. It cannot succeed there: a job whose process has not exited cannot
be resumed from a cut.

**Limit.** A call before `floe_run_task` still times out. libfloe cannot tell that process from a task's helper, whose call succeeds.

**Test.** `test_checkpoint_after_the_last_step_is_refused`.
