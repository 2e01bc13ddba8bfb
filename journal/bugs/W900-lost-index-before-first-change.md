# W900: The loss of all undo logs went unnoticed if the cut preceded the job's first change

State: fixed

**Found by** the model that fixed [W755](W755-missing-undo-logs.md), by reading. Records repeated, and no file was named.

**Cause.** A rollback required the index of the logs only if the cut's record said that the job had created it. If the first change followed the cut, and the
log directory and the index were both deleted or not mounted, the job looked like one without files.

**Fix.** The job's home puts the version of its first log into its `JobLocation` in the cluster record, which every node seals and a restore keeps. A job that lacks its index then pauses, and resumes once that is mounted.

**Rejected.** An index for every job from its start would pause the jobs without files whose working directory is read-only or not shared. Holding the first write until the commit would block the flush of a freeze on the leader.

**Limits.** The commit follows the first change by up to about a second, and a crash within that time is not covered. Nor is a job that was restored from a backup, until its next cut after a change.

**Cost.** One commit for each job that writes files, and one field each in `JobLocation` and its request.

**Tests.** `test_loss_of_the_logs_and_the_index_is_noticed_if_the_cut_precedes_the_first_change` and `test_job_waits_for_a_late_undo_directory_if_the_cut_precedes_the_first_change`.
