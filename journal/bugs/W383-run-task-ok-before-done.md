# W383: `floe_run_task` returned `FLOE_OK` for a task that was not done

State: fixed

**Found by** an independent tester (a model). After a move, a C program printed an unfinished result.

**Fix.** It returns `FLOE_STOPPED`. For Fortran, see [a task's processes](../task-process-groups.md).

**Test.** `test_only_the_last_process_of_a_task_is_done`.
