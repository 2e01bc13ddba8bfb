# K54: A job that never used the space blocked all checkpoints

State: fixed

Found by an independent tester (a model). `floe run -- sleep 120` holds up every periodic checkpoint until it ends. The
status says `UNPROTECTED` and names the job.

**Cause.** Such a job is inside step 0 for as long as it runs.

**Fix.** A checkpoint saves a job that has never connected as before its start. A first attempt was reverted, because it
missed a script's `floe import`: the checkpoint held the region and the unstarted job, which failed after a restore. So every
process with a task's token tells the job's home before its first connection to any node.

**Cost and limits.** A task's first connection waits for its job's home. A job that has connected, or has an append-only file,
is awaited like any [long step](K30-endless-step.md). A freeze still interrupts such a job, so that it is not rerun unasked.

**Test.** `test_job_that_never_connects_blocks_no_checkpoint` and the two tests after it in tests/test_restart_cuts.py.
