# L70: An automatic rollback reran a finished job, or interrupted a healthy one

State: fixed

Found by an independent tester (a model). The death of another job's node truncated a finished job's file, or restored a
mid-step freeze that had been thawed.

**Cause.** The policy considered only jobs that had written without being in the cut.

**Fix.** A job is reported as done or failed only once the leader has recorded that. A job that is done, or a cut that would
interrupt a running job, forbids an automatic rollback. A failed job stays failed through one, with its reason and its files.

At first that prohibition lasted until the next periodic checkpoint, so any short job cost the others their rollback for
minutes. While a job runs, the leader takes that checkpoint early. Keeping a done job through a rollback was rejected, since
its results in the space would be gone.

**Cost.** The loss of a writer between a job's end and the end of that checkpoint is `degraded`. A job's end waits for a leader.

**Test.** `test_rollback_reruns_no_finished_job`, `test_rollback_reruns_no_failed_job`, `test_rollback_interrupts_no_running_job`
and sim/job_rollback_test.cc.
