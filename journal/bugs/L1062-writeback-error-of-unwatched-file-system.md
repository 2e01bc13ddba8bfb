# L1062: Another program's `sync` hid the writeback error of a task's closed file

State: fixed

**Found by** a model that read the limits of [L59](L59-forgotten-flush-errors.md). A cut named nothing, although the file's data was lost.

**Cause.** Linux reports an error to a new descriptor only until some process has seen it. The node kept a descriptor only for the file systems of the task's command line and of its open files.

**Fix.** Within 50 ms of a task's first write to a file, the node also watches that file's file system.

**Limit.** An error that both occurs and is seen in those 50 ms is still missed.

**Test.** `test_writeback_error_that_another_program_has_seen_is_named`.
