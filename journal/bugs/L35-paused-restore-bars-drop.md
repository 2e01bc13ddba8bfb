# L35: After `restore --paused`, a job's idle home could not be dropped

State: fixed

- **Found by** an independent tester (a model). It died at an alarm, and the freeze failed.
- **Cause.** The cut held the job as running, and it had no replica, so the drop assumed that progress was lost.
- **Fix.** The drop reads from the record that the restore paused the jobs, or that a rollback kept a job paused or cancelled,
  and adopts the job from the cut in that state. Replicating each restored job was rejected, since its backup would be
  undroppable.
- **Cost.** None.
- **Tests.** `HomeDiesAfterAPausedRestore` in `sim/job_outage_test.cc`.
