# L754: A later cut lacked the files of a cancelled job

State: fixed

**Found by** an independent tester (a model). After the restores of an earlier cut and then of the later one, it had 3 of its 8 files.

**Cause.** Only a job that was done had its files rolled back, or kept its logs for a cut.

**Fix.** The first cut after any job's end gives it a final file version, and every job of a retained cut keeps its logs. A restore of an abandoned cut in which
an earlier release saved such a job names its working directory.

**Test.** `test_later_cut_gets_the_files_of_its_cancelled_job_back` in tests/bindings/test_rollback_losses.py.
