# L767: A restore truncated or deleted the files of a finished MPI job

State: fixed

**Found by** an independent tester (a model). It took two restores, of two cuts that both held the job as done.

**Cause.** The job kept the file version of its last save, so the rollback undid all that followed that save.

**Fix.** As for [L754](L754-later-cut-lacks-files-of-cancelled-job.md). A finished MPI job without a final version is not rolled back.

**Test.** `test_restores_of_two_cuts_leave_the_files_of_a_finished_job` in tests/mpi/test_mpi_file_rollback.py.
