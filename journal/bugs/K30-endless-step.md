# K30: A step that never ends blocks every checkpoint

State: open

**Found by** an independent tester (a model). The checkpoint fails, and the status names the job.

**Cause.** A cut covers the whole space, and needs every job at a boundary.

**Proposed fix.** None without cuts of single jobs.

**Test.** `test_an_endless_step_blocks_no_checkpoint`, an expected failure.
