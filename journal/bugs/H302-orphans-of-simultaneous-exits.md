# H302: A failed task's child survived if another task exited at the same time

State: fixed

- **Found by** an independent tester (a model), in 4 to 8 of 20 jobs, also in 66acf68. The child even survived a restore. The test also shows the
  reverse: one job's failure killed the child of another job's successful task.
- **Cause.** The first exit that the node handled adopted all orphans, and its status decided their fate.
- **Fix.** Each task has its own value of the inherited marker limit ([H24](H24-task-children-outlive-node.md)), which attributes an orphan to it.
  An orphan that has replaced that limit is still attributed to the first exit.
- **Cost.** One `prlimit` call for each supervised process at each exit.
- **Test.** tests/test_task_orphans.py.
