# W381: A paused task's children kept writing

State: fixed

**Found by** an independent tester (a model). They wrote after `cancel`, `resume` and `restore`, beside the new process.

**Cause.** Orphans were killed only if the task's process had failed, and a paused one exits with 0.

**Fix.** A task's exit is reported only once all its descendants have ended. See [a task's processes](../task-process-groups.md).

**Test.** `test_children_end_with_the_process_of_their_task`.
