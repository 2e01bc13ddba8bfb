# L59: A failed flush or sync was forgotten

State: fixed

Found by an independent tester (a model). After a writeback error a detach exited 0 and the status said `SAFE`. On a
full file system, a Fortran job lost 63 of 200 records and exited 0.

**Cause.** The node cleared its failed paths once it had no task. It opened a new descriptor for each `syncfs`, which
misses an error that another process has seen. libgfortran reports no error of a flush.

**Fix.** Failed paths stay until the node restarts. While tasks run, the node keeps a descriptor of each local file
system that they are known to use, and syncs through it. `errno` after a Fortran flush fails the step.

**Cost and limits.** Such a node cannot be detached until it restarts. The watched file systems cannot be unmounted
while a task runs, and are synced when the last task exits. [L1062](L1062-writeback-error-of-unwatched-file-system.md) added those of closed files.

**Test.** `test_failed_sync_stays_named_after_the_tasks_have_left_the_node` in tests/test_task_files.py, and
`test_failed_flush_fails_the_job` in tests/bindings/test_file_buffers.py.

**Regression.** A node that had run a task could not be detached once its data disk failed. A file system that is mounted
only at the disk directory is skipped unless a task is known to use it
(`test_host_of_a_task_is_detached_after_its_dedicated_disk_fails`). One that is mounted above it may hold closed files of
tasks, so its failure still prevents a detach.

**Follow-up.** Cuts stopped naming a failed sync once its node restarted, as at any power cut. Each cut inherits the failed paths
of the one before it, until an operator restores a cut. The test is `test_failed_sync_stays_named_after_its_node_restarts`.

**Recurrence.** Once the exit closed the files, a Fortran unit's failed write was ignored again, and a freeze named nothing. libfloe now kills a stopped
process at such a write, so the cut names its files. Test: `test_cut_reports_a_fortran_file_that_could_not_be_written`.
