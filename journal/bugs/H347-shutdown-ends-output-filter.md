# H347: After a shutdown, the file of `model | tee log` lacks lines

State: fixed

**Found by** an independent tester (a model). After SIGTERM to a node's process group, the lines of the task's last steps on that node were only in `floe logs`.

**Cause.** The signal ends `tee`, which has not loaded libfloe. The task then writes to its node directly. The service unit signals only the node, and is not affected.

**Fix.** Each task has its own process group. See [a task's processes](../task-process-groups.md). Starting the filter again would have truncated its file.

**Test.** `test_sigterm_to_a_node_group_keeps_the_file_of_an_output_filter_whole`.
