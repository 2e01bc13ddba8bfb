# L750: A failed rollback hid a renamed input, and the expiry deleted it

State: fixed

**Found by** an independent tester (a model). The rollback failed with ENOSPC, and the job was cancelled.

**Cause.** The rollback first renamed the file into `retained/`, whose entries expire with the logs.

**Fix.** After a failure the rollback renames such files back. Their entries have the extension `.moved`, and do not expire until the rollback has completed and
has preserved them, so a crash loses none either.

**Test.** `LargeRenamedFileOutlastsTheLogsOfARollbackThatHasFailedAtAnyChange` in src/linux/files/file_rollback_test.cc.
