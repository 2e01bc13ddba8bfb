# W242: `floe_allreduce` used a task's floating-point modes

State: fixed

**Found by** an independent tester (a model). With `-Ofast`, a subnormal sum was 0 on one node and exact on two. With `-ffpe-trap`, a NaN
raised SIGFPE on one node only.

**Cause.** On a job's only host the last task to arrive reduces the values. Otherwise a node does.

**Fix.** The reduction runs in the default floating-point environment, and restores the task's.

**Test.** `test_allreduce_ignores_the_floating_point_environment_of_a_task`.
