# W15: The status stayed PROTECTED while a job could not stop

State: fixed

Found by an independent tester (a model). After three deadlines without a boundary the prediction was about 1 s, and the
freeze interrupted the job.

**Cause.** After one yield the estimate ignored the running step. Nothing timed a process between its last step and its
exit.

**Fix.** `floe_should_yield` stores the time of its call in the task's slot. The estimate is at least the time since
each running task polled, and since a process that still runs was done. Probing with unrequested yields was rejected,
since it idles tasks that poll rarely.

**Cost and limits.** `floe_should_yield` reads the coarse clock, and Python calls it instead of loading the flag. A
program that only loads the byte of `floe_get_yield_flag` counts as not polling.

**Test.** `test_prediction_includes_the_time_for_which_a_job_could_not_stop` in tests/bindings/test_step_boundaries.py.
