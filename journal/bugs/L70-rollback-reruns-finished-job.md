# L70: An automatic rollback reran a finished job, or interrupted a healthy one

State: partly fixed

Found by an independent tester (a model). The death of another job's node truncated a finished job's file, or restored a
mid-step freeze that had been thawed.

**Cause.** The policy considered only jobs that had written without being in the cut.

**Fix.** A job is reported as done only once the leader has recorded that. This, or a cut that would interrupt a running job,
forbids an automatic rollback.

**Cost.** The loss of a writer between a job's end and the next cut is `degraded`. A job's end waits for a leader.

**Test.** `test_rollback_reruns_no_finished_job` and `test_rollback_interrupts_no_running_job`.

**Open.** A job's failure is not recorded, so an automatic rollback truncates its append-only files and reruns it. No fix was
attempted. `test_rollback_reruns_no_failed_job` is expected to fail.
