# L48: An alarm just after a task's move interrupts the job

State: partly fixed

**Found by** an independent tester (a model). The freeze saved the job in mid-step under `PROTECTED`, with half of the deadline
unused.

**Cause.** The first step after a move waits for the task's pages. Their transfer delayed the stripes, so the links seemed five times
slower, and the freeze stopped waiting at once. The long step also lowered the credit that the new hosts needed.

**Fix.** Page transfers do not lower a link's measured rate. While an alarm's freeze waits, the credit follows its remaining time. The
early flush leaves out a node that is streaming a task's pages, since the task rewrites them.

**What is left.** If the moved pages take nearly all of the remaining nodes' credit, the transfer waits for credit and slows the stripes of
other nodes, and the freeze can still stop in mid-step. Credit that travels with the dirty pages might end that. It was not tried.

**Tests.** `AlarmDuringMoveTest` in `sim/link_rate_test.cc`. `test_an_alarm_just_after_a_move_does_not_interrupt_the_job` is an
expected failure that often passes.
