# K54: A job that never used the space blocked all checkpoints

State: fixed

Found by an independent tester (a model). `floe run -- sleep 120` held up every periodic checkpoint until it ended.

**Cause.** Such a job is inside step 0 for as long as it runs.

**Fix.** A process's connection in step 0 completes only once the job's home knows of it. A checkpoint does not wait for
a job that has had no connection for 5 s, and saves it as before its start. The stop point checks that again.

**Cost and limits.** The first connection on each host takes a round trip to the home. A freeze still waits for such a
job, and so does a checkpoint if the job has an append-only file. The status names the job in that case.

**Test.** `test_job_that_never_connects_blocks_no_checkpoint_and_restarts_from_its_beginning` in
tests/test_restart_cuts.py.
