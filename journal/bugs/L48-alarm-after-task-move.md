# L48: An alarm just after a task's move interrupts the job

State: partly fixed

**Found by** an independent tester (a model). The freeze saved the job in mid-step under `PROTECTED`, with half of the deadline
unused.

**Cause.** The first step after a move waits for the task's pages. Their transfer delayed the stripes, so the links seemed five times
slower, and the freeze stopped waiting at once. The long step also lowered the credit that the new hosts needed.

**Fix.** While an alarm's freeze waits, the credit follows its remaining time. The
early flush leaves out a node that is streaming a task's pages, since the task rewrites them.

**Reverted.** Adding the bytes of page transfers to the measured rate fixed the first cause. But it kept a laptop's dirty limit at three
times what it could flush, and 4 of 16 detaches missed logind's delay. Its simulator test was removed with it.

**Tried, and left out.** The job stayed at its boundary until the old hosts had under an eighth of their credit left to stream. A scripted
simulation of the test's case then passed. On real processes, alarms 0.5 s after the move passed 2 of 2, but those after 3 and 6 s failed
4 of 4. The stream probably ends early, because its new host has no free credit for 1 s, and the step then begins. It would have stalled every large move.

**What is left.** The first cause. And if the moved pages take nearly all of the remaining nodes' credit, the transfer waits for credit and slows the stripes of
other nodes, and the freeze can still stop in mid-step. Credit that travels with the dirty pages might end that. It was not tried.

**Test.** `test_an_alarm_just_after_a_move_does_not_interrupt_the_job` is an
expected failure that often passes.
