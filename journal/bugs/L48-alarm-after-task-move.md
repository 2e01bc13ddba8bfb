# L48: An alarm just after a task's move interrupts the job

State: fixed

**Found by** an independent tester (a model). The freeze saved the job in mid-step under `PROTECTED`, with half of the deadline
unused.

**Cause.** The first step after a move began at once, and waited for the task's pages: 12 s, for a job with steps of 0.2 s. Their transfer
delayed the stripes, so the links seemed five times slower, and the freeze stopped waiting for a boundary. The pages came slowly because
the old hosts held nearly all credit. The stream needs credit at the new host, but did not ask for it, and ended after 1 s without it.

**Fix.** The job stays at its boundary until the rest of each stream would take under a twentieth of the deadline, at the rate that it has had.
Meanwhile the stream waits for credit as a writer does, so the leader moves the credit along with the pages. The old hosts are in the job's
runtime state, so the wait survives a change of home. Also, while an alarm's freeze waits, the credit follows its remaining time, and the early flush
leaves out a node that is streaming.

**Measured.** In the tester's case, 12 alarms from 0.3 to 14 s after the detach all left a job that resumed. The status was still `UNPROTECTED`
at two of them, since the links can seem slow during the transfer.

**Cost.** The first step no longer overlaps most of a long transfer. A job whose steps use few of the pages that it has ever touched now stalls
for that transfer too. So the wait ends after one deadline, and a step that needs the rest counts as any other long step. The protocol has a new request.
This fix made detaches slower, so [H370](H370-stream-delays-detach.md) ends the wait for a leaving node earlier, and lets only dirty pages wait for credit.

**What failed.** Adding the bytes of page transfers to the measured rate kept a laptop's dirty limit at three times what it could flush, and 4 of 16
detaches missed logind's delay. The wait alone, with a stream that did not ask for credit, failed for alarms after 3 and 6 s.

**Tests.** `AlarmDuringALongStreamFindsTheJobAtABoundary` in sim/task_move_test.cc, and `test_an_alarm_just_after_a_move_does_not_interrupt_the_job`.

**Second fix.** The step still began early if a detach, a stop point or scarce credit ended the stream, or after one deadline. Now the old host
delegates every batch that it gives up to the new host, which fetches copies from wherever the pages are, and the job waits for both. A leaving node
delegates at the stop point of its departure, or 500 ms after its flush, so H370 stays fixed. Delegating at once made that stop 0.7 s instead of 0.03 s. The wait has no limit but the stream's end. A new host without free frames gives up, since its task
pages in every step anyway. `AlarmAfterADetachThatCutAStreamShortFindsTheJobAtABoundary` tests it.
