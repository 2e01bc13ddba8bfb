# H1091: An alarm that waits for a checkpoint exceeds the prediction

State: open

**Found by** an independent tester (a model), on real processes with no fault. On disks of under four copies, an alarm 3.2 s into a checkpoint took 16.2 and 16.9 s, with 12.9 and 12.5 s predicted.
Before the fix of [H976](H976-alarm-late-in-checkpoint-on-three-copies.md) it took 9.1 and 10.0 s. No deadline of 30 s was missed. With disks of twice the size, the prediction holds.

**Cause.** `CutScheduler::must_await_checkpoint` lets the checkpoint commit, for up to a third of the deadline. The job then rewrites its pages, and the freeze flushes them again.
`predict_freeze_time` has no term for that wait.

**Options.**

- Add the rest of the checkpoint's flush to the prediction while writers wait for its space. The status could then say `UNPROTECTED` during each checkpoint, although the freeze limits its own time.
- Wait only if the step cannot end otherwise. H976 lists two such conditions that failed.

**Not explained.** In 3 of about 35 of the tester's runs, such an alarm interrupted the job just after the status had said `PROTECTED`. In two of them the previous cut expired 8 s or more
after the freeze had begun; in the third the job was throttled. None was repeatable, and 20 simulated alarms during a checkpoint interrupted no job.

**Test.** `AlarmCredit.PredictionCoversTheWaitForACheckpoint` is an expected failure: 17.4 s, with 13.0 s predicted.
