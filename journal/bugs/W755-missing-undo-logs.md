# W755: Undo logs that were absent, unmounted, moved, damaged or unwritable counted as "nothing changed"

State: fixed

**Found by** an independent tester (a model). Records repeated, and no file was named. So they did after the restore of a cut from a release without undo logs
(L734).

**Cause.** A rollback applied whatever logs it found. A failed log write set a flag only in the live record, which a restore discards.

**Fix.** An index proves that the logs are complete, and each log has its synced size ([proof and preservation](../undo-proof-and-preservation.md)). Without
that proof no file is changed and the job pauses. It resumes by itself once the logs are back. The record has the directories that were used. A log that cannot
be written continues in the working directory, or else the index marks its version as inexact. A job that a release without logs has run past its cut pauses
once.

A process whose open log is deleted copies it back before its next change, which costs one `statx` for each change. No other lost log can be recovered, and nothing records what a release without logs has changed, so those pauses remain.

[W900](W900-lost-index-before-first-change.md) added the cuts that precede the job's first change.

**Test.** `test_job_that_a_release_without_undo_logs_has_run_past_its_cut_is_paused` in tests/test_stored_formats.py.
`test_task_recreates_its_deleted_log_at_its_next_change`, the first five, and the test of random programs, in tests/bindings/test_undo_log_faults.py.
