# L233: A restore started a task while its old process still held its files

State: fixed

Found by an independent tester (a model). A task with 3 GB of private memory kept a NetCDF-4 file open. After a restore or a rollback, its new
process could not lock the file, and the job failed.

**Cause.** The old generation's tasks were killed, and nobody waited for them. The kernel frees a process's memory before it closes its
files. After a cancellation or a move, the node waited for a wrapper script, but not for the program that it had started.

**Fix.** A node keeps a pidfd of each process that it kills. It waits for them before it reports the task's exit, and before it answers a
restore's ownership check, which precedes every launch on any node.

**Cost.** A restore lasts as long as those exits. A process that cannot exit, as on a hung file server, delays it by 5 s, and 1 s for each GiB
that it has resident. The restore then continues.

**Test.** `test_killed_task_has_released_its_locks_when_the_command_returns`.
