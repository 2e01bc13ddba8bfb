# H976: On disks of exactly three copies, an alarm late in a checkpoint interrupts the job

State: open

**Found by** the test of H714. A job rewrites all of its memory in each step, and waits for space during a checkpoint of 5.5 s. An alarm with 20 s,
4.5 s into that checkpoint, completes its freeze, but inside the step. Alarms after 1 s and 3 s, and all three on 3.6 copies, reach the boundary.

**Cause.** The freeze abandons the checkpoint, whose stripes take the space that the step needs until a sweep has freed them. The early flush then begins
before the step has ended, and takes that space again.

**Fix to try.** Let a checkpoint that is nearly written commit before the freeze begins.

**Test.** An expected failure in `RewritingJob.AlarmDuringACheckpointInterruptsNoStep`.
