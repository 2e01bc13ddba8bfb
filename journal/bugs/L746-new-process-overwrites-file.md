# L746: A new process overwrote a file from offset 0

State: fixed

**Found by** an independent tester (a model). A Fortran stream or a plain descriptor lost the records before a freeze or a checkpoint, silently.

**Cause.** RestartTracker noticed only truncations. Its copy was not synced, and the erasure went ahead if the copy failed.

**Fix.** StreamContinuation continues every file to which the steps only append ([the options](../checkpoints-without-restarts.md)). Before any other truncation, replacement, deletion or write from offset 0 of an earlier process's file, the tracker calls `preserve_bytes`. The record decides only whether the file is named.

If that fails, the call waits. The job pauses if it has one task or is being moved. Otherwise other tasks may be inside a step that cannot be repeated, so the job prints the cause and the call is tried again each second. Failing the call was rejected, since the program would fail its job.

**Tests.** src/linux/files/restart_tracker_test.cc, `test_job_pauses_if_the_records_that_its_start_would_erase_cannot_be_kept`, and the `streams` cases of tests/bindings/test_file_writers.py.
