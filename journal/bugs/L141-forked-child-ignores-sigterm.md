# L141: A task could not terminate its forked children during a shutdown

State: fixed

Found by an independent tester (a model). A step left a `multiprocessing.Pool` after its node had got SIGTERM. The step hung, and the
freeze saved the job as `interrupted`.

**Cause.** The workers inherited the handler with which a task ignores the SIGTERM of a shutdown. It exempted only a process's own signals.

**Fix.** It also exempts those of the task's process, and of a parent in the same process group.

**Test.** `test_task_can_terminate_its_forked_child_while_the_node_exits` in tests/bindings/test_task_signals.py.
