# W384: A child's late output was dropped

State: fixed

**Found by** an independent tester (a model). A filter that needed 2 s lost its output, and `floe run` exited with 0.

**Cause.** The node closed the pipes 1 s after the task's exit.

**Fix.** It waits 10 s, and then reports the output as incomplete. See [a task's processes](../task-process-groups.md).

**Tests.** `test_late_output_of_a_child_arrives` and `test_killed_child_that_held_the_output_is_reported`.
