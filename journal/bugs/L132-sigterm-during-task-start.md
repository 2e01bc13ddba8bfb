# L132: A shutdown during the start of a resumed task failed its job

State: fixed

Found by an independent tester (a model). SIGTERM to a node's process group, just after a resume or a power-on, left the job
`failed`.

**Cause.** A task ignored its node's SIGTERM only inside `floe_run_task`.

**Fix.** It ignores the signal from the loading of libfloe on. An exiting node starts a resumed or `--restartable` task once more if its
process ends before `floe_run_task`. The task then reaches a boundary, and moves or is frozen.

**Cost.** The node's exit waits for that start and one step.

**Test.** tests/bindings/test_task_startup.py.

**Lead: a second start that fails.** It skips the exit callback, as a first start that fails does, and nothing waits for that. The job fails
with the cause, and the node exits (`test_failed_restart_of_a_task_after_sigterm_ends_its_job_and_its_node`).

**Second fix.** A new job that is not restartable still failed if its program had not loaded libfloe. Each task now has its own process group. See [a task's processes](../task-process-groups.md).
The test is `test_sigterm_to_a_node_group_during_the_first_start_of_a_task_keeps_the_job`.
