# L901: The files of an interrupted restore stayed mixed if they were mounted after the power-on

State: fixed

**Found by** the model that fixed [L958](L958-killed-restore-mixes-files-of-finished-job.md), by reading. A restore of another cut had changed the files of a job that had
ended, and the power failed before it committed. If their file system was mounted only after the next power-on, they were neither restored nor named.

**Cause.** An ended job has no launch, so its files were examined only during a restore. Requiring the index there would name the directory after most power-ons.

**Fix.** If the index is absent, the job's home polls for it, at intervals that grow to 30 s, and then rolls the files back.

**Limit.** The polling ends when the job's earlier cuts have expired, or when its home changes. The removed bytes are in `.kept.floe-undo-JOB_ID`.

**Test.** `test_files_of_an_ended_job_are_restored_if_they_are_mounted_after_the_restore` in tests/bindings/test_undo_log_faults.py.
