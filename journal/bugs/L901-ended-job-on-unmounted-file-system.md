# L901: The files of an interrupted restore stay mixed if they are mounted after the power-on

State: open

**Found by** the model that fixed [L958](L958-killed-restore-mixes-files-of-finished-job.md), by reading. A restore of another cut has changed the files of a job that has
ended, and the power fails before it commits. If their file system is mounted only after the next power-on, they are neither restored nor named.
The removed bytes are in `.kept.floe-undo-JOB_ID`.

**Cause.** An ended job has no launch, so its files are examined only during a restore. Requiring the index there would name the directory after most power-ons.

**Not built.** The cluster record could say that a restore has begun to change files, and the job's home could poll until the logs are back.

**Test.** `test_files_of_an_ended_job_are_restored_or_named_if_they_are_mounted_after_the_restore` in tests/bindings/test_undo_log_faults.py is a strict expected failure.
