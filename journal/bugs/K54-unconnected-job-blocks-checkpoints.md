# K54: A job that never used the space blocked all checkpoints

State: fixed

Found by an independent tester (a model). `floe run -- sleep 120` held up every periodic checkpoint until it ended.

**Cause.** Such a job is inside step 0 for as long as it runs.

**Fix.** A host tells the home if no process of the job has connected 5 s after the launch. Once all hosts have, a
checkpoint does not wait for the job, and saves it as before its start. A later connection completes only once the home
knows of it. A first version made every first connection wait for the home, which delayed the start of ordinary jobs.

**Cost and limits.** A freeze still waits for such a job, and so does a checkpoint if the job has an append-only file.
The status names the job in that case.

**Test.** `test_job_that_never_connects_blocks_no_checkpoint_and_restarts_from_its_beginning` in
tests/test_restart_cuts.py.
