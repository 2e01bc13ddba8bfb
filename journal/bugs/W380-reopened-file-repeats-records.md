# W380: A file that each step reopened repeated records after a restore

State: fixed

**Found by** an independent tester (a model). It had 240 records for 200 steps, and no status named it.

**Cause.** Only declared files were truncated, and a poll for the others missed a file that is open briefly.

**Fix.** The node observes every write, and a restore undoes it ([closing and undoing files](../closing-and-undoing-files.md)).

**Limit.** Some files are [named and not undone](../../docs/cuts.md#undoing), and writes through io_uring or AIO are not seen.

**Test.** `test_restore_and_power_cut_after_a_checkpoint` in tests/bindings/test_file_writers.py.
