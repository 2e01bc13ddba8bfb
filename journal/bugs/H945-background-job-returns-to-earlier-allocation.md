# H945: The restore of an earlier cut returns a background job to an earlier allocation

State: open

Found by a developer (a model), as the rest of [H785](H785-rollback-returns-job-to-ended-allocation.md). It needs `--background`, and either the restore of a cut from
before the present allocation or a cluster whose checkpoints are off.

**Cause.** No command is attached that could send the allocation again, and the cluster record is too small for environments.

**Workaround.** Restore with `--paused`, and repeat the command in the present allocation.

**Test.** `test_background_job_keeps_its_allocation_in_the_restore_of_an_earlier_cut` is an expected failure.
