# H52: A moved task that hung in its start-up stalled its job, `pause`, `detach` and every checkpoint

State: fixed

Found by an independent tester (a model). A new process blocked before `floe_run_task`.

**Cause.** The home waited for new processes without a limit.

**Fix.** A cut, a pause and another move wait for them for 3 s. A start fails after one minute plus four times the job's
longest start-up, and each timeout raises that limit, so that a slow start succeeds in the end. At first a timeout on the only
remaining node paused the job, as a second tester (a model) showed. That node is tried again.

**Cost.** A start-up that is much slower than the first can exclude its node.

**Test.** `test_hung_start_of_a_moved_task_blocks_no_command` and `JobServiceTest.TaskThatHangsAfterAMoveIsPlacedElsewhere`.
`SlowStartOnTheOnlyRemainingNodeSucceeds` has the second case.
