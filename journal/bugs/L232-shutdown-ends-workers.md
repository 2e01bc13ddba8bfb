# L232: A shutdown ended a task's child processes

State: fixed

Found by an independent tester (a model). After SIGTERM to the nodes' process groups, a job with a `multiprocessing.Pool` was `interrupted`,
and jobs with a `ProcessPoolExecutor` or `subprocess.run` had failed. The service unit signals only the node, and is not affected.

**Cause.** Only `floe_run_task` installed the handler that ignores the signal, so earlier forks and new programs lacked it.

**Fix.** Every process of a task installs it when it loads libfloe. The task's own processes can still end it with SIGTERM.

**Cost.** A SIGTERM from outside the task takes 1 s to end such a process. A program that installs its handler only over `SIG_DFL` installs none.

**Regression.** An independent tester (a model) crashed a task whose handler called the previous one with one argument. libfloe's handler
returns at once unless it is the installed one (`test_handler_of_a_task_may_call_the_previous_handler`).

**Test.** `test_sigterm_to_a_machine_spares_the_workers_of_a_task`.

**Second fix.** A child that had not loaded libfloe, such as a shell command, still ended. Each task now has its own process group, which covers all but the
end of a login session. See [a task's processes](../task-process-groups.md).

**Tried.** A library in `LD_PRELOAD` that installs a handler in every process, in an experiment without a cluster. It saved `sleep`, `tee` and bash scripts. It did not save
scripts of Debian's `sh`, static programs or children with a cleared environment. And a program built with AddressSanitizer refused to start, which would fail jobs
that run today with no shutdown at all.
