# W380: A file that each step reopened repeated records after a restore

State: fixed

**Found by** an independent tester (a model). It had 240 records for 200 steps, and no status named it.

**Cause.** Only declared files were truncated, and a poll for the others missed a file that is open briefly.

**Fix.** The node observes every write, and a restore undoes it ([closing and undoing files](../closing-and-undoing-files.md)).

**Limit.** Some files are [named and not undone](../../docs/cuts.md#undoing).

**Second fix.** Writes through io_uring or AIO stayed, unnamed. Once a task has set up either, each file that it opens for writing is saved whole, as a mapped
one is. A ring can also open files unobserved, so the restore names the working directory. That fact is in the undo log: the job's record returns to the cut's.
The tests are `test_writes_through_aio_are_undone_and_kept_in_a_copy` and the next one in tests/bindings/test_file_rollback.py.

**Test.** `test_restore_and_power_cut_after_a_checkpoint` in tests/bindings/test_file_writers.py.
