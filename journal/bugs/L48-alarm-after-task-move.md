# L48: An alarm just after a task's move interrupts the job

State: open

**Found by** an independent tester (a model). The freeze saves the job in mid-step under `PROTECTED`, with half of the deadline
unused.

**Cause.** The first step after a move waits for the task's pages. The predicted boundary wait and the dirty limits use only
earlier steps.

**Proposed fix.** Count a task's missing pages in its boundary wait. Not tried yet.

**Test.** `test_an_alarm_just_after_a_move_does_not_interrupt_the_job`, an expected failure.
