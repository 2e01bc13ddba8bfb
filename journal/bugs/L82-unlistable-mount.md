# L82: Files below an unlistable root, or in memory, were neither synced nor named

State: fixed

Found by an independent tester (a model). With /scratch of mode 0711, or on tmpfs, the status said `SAFE` and a power
cut lost records.

**Cause.** `syncfs` needs a descriptor, and a mount for which none could be opened was skipped. So was every memory file
system.

**Fix.** The node calls `sync` for such a local mount. Cuts name append-only files and open files that are in memory.

**Cost and limits.** `sync` reports no error, and waits for every file server.

**Test.** `test_open_file_in_memory_is_named` in tests/test_task_files.py. The unlistable root needs a loop device and a
second account, so it has no test here.

**Follow-up.** An independent tester (a model) found that a finished job's file in memory stayed named while any other
task ran. The declared files are kept for each process.

**Second fix.** A file in memory that steps appended to and closed was not named, although the observer sees its writes. Now each cut names it while it has
contents and a task that ran at its last write still runs on that node. The test is `test_closed_file_in_memory_is_named_by_each_cut_while_its_task_runs`.
