# L774: A failed save or a restore erased other programs' records from an `--append-file`

State: fixed

**Found by** an independent tester (a model). The records preceded the cut, or there was no restore at all.

**Cause.** An MPI job records the size at its last save, and all later bytes counted as its own.

**Fix.** The undo log of an MPI job has the sizes of its appends to declared files. If the recorded size is older than the cut, the file is truncated only if
those appends explain its size. Otherwise it is left and named. Every truncation first preserves the tail.

**Limit.** In a file that is left, the job's own records since the save repeat. Removing only those would move the other program's.

**Test.** `test_failed_save_removes_only_the_records_of_its_job` in tests/mpi/test_mpi_file_rollback.py.
