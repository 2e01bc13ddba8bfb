# K17: A task's child can write to the job's files after its machine wakes

State: open

- **Found by** a developer (a model). A shell loop below a task appended one more line in 1 of 6 continuations of a dropped node.
- **Cause.** The lease fence stops only processes that have loaded libfloe. Any other is stopped by its node or a connected ancestor, and the
  kernel may run it before them.
- **Not fixed.** Only ptrace, a seccomp notification or `LD_PRELOAD` for every descendant would act before its first instruction. Those
  exclude debuggers, setuid programs or static programs ([job supervision](../job-supervision.md)). [H24](H24-task-children-outlive-node.md)
  fixed the children that outlived their node.
- **Test.** `test_child_that_wakes_before_its_node_writes_nothing_after_a_rollback`, an expected failure.
