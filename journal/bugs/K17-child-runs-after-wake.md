# K17: A task's child can write to the job's files after its machine wakes

State: fixed

- **Found by** a developer (a model). A shell loop below a task appended one more line in 1 of 6 continuations of a dropped node.
- **Cause.** The lease fence stops only processes that have loaded libfloe. Any other is stopped by its node or a connected ancestor, and the
  kernel may run it before them.

- **Fix.** Each call of a task or a descendant that opens or changes a file waits for the node, which answers only under its lease
  ([closing and undoing files](../closing-and-undoing-files.md)). A call that the kernel had already begun still completes.
- **Test.** `test_child_that_wakes_before_its_node_writes_nothing_after_a_rollback`.
