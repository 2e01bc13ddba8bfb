# W757: A restore of two jobs created files that the cut never had

State: fixed

**Found by** an independent tester (a model). One job wrote frames, and the other deleted them.

**Cause.** Each job is rolled back alone, and the consumer's log had a state after the cut as the origin.

**Fix.** A rollback omits a path that its job has removed if the log of another job of the cut shows that this one had created it before.

**Limit.** The other job's logs are found only if the two share `undo_directory` or their working directory.

**Test.** `test_restore_does_not_bring_back_a_file_that_another_job_has_created_since_the_cut` in tests/bindings/test_rollback_losses.py.
