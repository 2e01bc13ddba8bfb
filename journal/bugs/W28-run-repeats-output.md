# W28: After a rollback, `floe run` repeated old output and reported a loss

State: fixed

Found by an independent tester (a model). The restored job ended or paused before the reader had reconnected.

**Cause.** The offset of the restore was in the runtime, which each change of state resets.

**Fix.** It is in the job's record.

**Cost.** None.

**Test.** `test_reader_keeps_its_cursor_when_a_restored_job_ends`.
