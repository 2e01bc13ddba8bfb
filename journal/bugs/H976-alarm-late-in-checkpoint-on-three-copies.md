# H976: On disks of exactly three copies, an alarm late in a checkpoint interrupts the job

State: fixed

**Found by** the test of H714. A job rewrites all of its memory in each step, and waits for space during a checkpoint of 5.5 s. An alarm with 20 s,
4.5 s into that checkpoint, completes its freeze, but inside the step. Alarms after 1 s and 3 s, and all three on 3.6 copies, reach the boundary.

**Cause.** The freeze abandons the checkpoint, whose stripes take the space that the step needs until a sweep has freed them. The early flush then begins
before the step has ended, and takes that space again.

Those stripes are live until the step rewrites their pages, so each sweep frees only what the previous one had made room for.

**Fix.** If writers wait for space during a checkpoint's flush, a freeze lets that checkpoint commit first. That frees the previous cut at once. The alarm is recorded
meanwhile, and the disks flush pages that the freeze would. The wait ends after a third of the time, at the last safe moment, or when a node falls silent.
A checkpoint that has run for under a fifth of the predicted flush is still abandoned.

**What failed.** Waiting only if all dirty pages flush in a quarter of the time: at 3 s most of them are dirty again and no part of the checkpoint, so the freeze did not wait.
Waiting always: at 0.5 s the wait ended just before the commit, which is the worst moment.

**Cost.** On 3.6 copies, where the step ended anyway, such an alarm took up to 12.7 s instead of 6.0 s, of 20 s. The prediction omits this wait.

**Test.** `RewritingJob.AlarmDuringACheckpointInterruptsNoStep`, at 14 instants of the checkpoint.
