# L24: An append-only file was truncated to its size at the job's stop

State: fixed

Found by an independent tester (a model). Records that another job or the user had appended before the cut were removed,
even after the mere drop of the job's home.

**Cause.** A job measured its files when it stopped, and never while paused. Each job truncated alone at its launch, and
a drop used the code of a restore.

**Fix.** Each home measures the files of its running and paused jobs at the cut's stop point. A restore notes each
file's size and modification time before any job starts, and a truncation requires that both are unchanged, under
`flock`. So only the first of several jobs truncates, and nothing written since the restore is removed. A drop schedules
no truncation. Truncating during the restore itself was rejected: `floe restore --paused` of an old cut would destroy
the records of the newer ones.

**Cost and limits.** A hung file server stalls all writes for 2 s at each cut. The second job of a shared file may name
it in `untruncated_files` although the first has truncated it. Cuts of earlier releases have only each job's own size:
those of paused jobs count as unknown, and running jobs that name one path use the greatest
(`JobRestoreTest.SharedFileOfAnEarlierReleaseKeepsItsGreatestSize`).

**Test.** `test_paused_job_keeps_the_records_of_others`, `test_jobs_that_share_a_file_lose_and_repeat_no_record` and
`test_drop_of_a_home_truncates_nothing` in tests/bindings/test_append_file_rollback.py.

**Follow-up.** An independent tester (a model) found that another program's `flock` blocked the truncation for good. The
wait for the lock is limited to 2 s.

**Regression.** Only the job's home knew a file's state at the restore. If it was dropped before the next cut and before
the job started, the file was left whole, so records repeated. The home of a paused job sends that state to every node
during the restore. A replica on one backup was rejected, since that node can be dropped too. A next home that has itself
joined or restarted since the restore still leaves the file whole and names it. The test is
`test_drop_of_a_home_keeps_a_pending_truncation`.
