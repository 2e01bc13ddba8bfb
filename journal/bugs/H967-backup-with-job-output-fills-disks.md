# H967: The restore of a backup whose job output did not fit hung, and left the disks full

State: fixed

**Found by** an independent tester (a model), with 65 MB of output on three disks of 48 MiB.

**Cause.** Only the regions were checked against the disks. The manifest that held the jobs then waited for space without end.

**Fix.** After the pages are loaded, and before any manifest is written, the restore is refused unless the jobs' records and output fit in the free space.

**Rejected.** Counting the jobs in the rule of three copies: a cluster of the source's size could then refuse its own backup.

**Not done.** A blob that waits because another program fills the disks meanwhile is still not cancelled with its load.

**Test.** `test_restore_refuses_jobs_whose_output_does_not_fit`.
