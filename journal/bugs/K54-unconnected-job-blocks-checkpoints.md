# K54: A job that never uses the space blocks all checkpoints

State: open

Found by an independent tester (a model). `floe run -- sleep 120` holds up every periodic checkpoint until it ends. The
status says `UNPROTECTED` and names the job.

**Cause.** Such a job is inside step 0 for as long as it runs.

**Fix.** None. A checkpoint that saved a job with no connection as before its start was tried and reverted. A job's
script can change the space through `floe import`, which is not attributed to the job, and can change files. Such a
checkpoint held the imported region and the unstarted job, which then failed after a restore.

**Cost and limits.** A fix must attribute every request on a node's socket to the job whose descendant sent it.

**Test.** `test_job_that_never_connects_blocks_no_checkpoint` in tests/test_restart_cuts.py, which is expected to fail.
