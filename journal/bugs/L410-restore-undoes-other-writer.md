# L410: A restore undid another program's write in place

State: fixed

**Found by** an independent tester (a model). No status named the file.

**Cause.** A restore knew another writer only by the file's size, inode and a modification over 60 s after the job's.

**Fix.** The logs hold a checksum of the job's own changes, which the restore compares with the file ([how](../closing-and-undoing-files.md#other-writers)).

**Test.** `FileRollbackTest.FileThatAnotherProgramHasOverwrittenInPlaceIsNamed`, and `test_restore_keeps_bytes_that_the_job_has_not_written`.
