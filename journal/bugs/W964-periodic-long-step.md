# W964: The status forgot a long step that recurs

State: fixed

**Found by** an independent tester (a model). Every 200th step took 25 s, and the others 30 ms. With a deadline of 15 s the status said `PROTECTED` in the third long
step, and the outage interrupted the job.

**Cause.** The peak fell by 1/64 with each step, however short.

**Fix.** `PeakEstimator` keeps, for thresholds that are 1/16 apart, the last step that reached each. A time that has been reached twice counts in full for twice the
number of steps between the two. The greatest such time is stored with the job, and outlasts a restore.

| Option | Why not |
|---|---|
| Keep the longest step of the last half of the steps | One stall, as by a partition, would lower the dirty limits and leave a job `UNPROTECTED` for weeks. |

**Cost.** Two unrelated stalls look like a period, and the shorter counts for twice their distance.

**Tests.** `RecurringLongStepIsRememberedAcrossAPowerOn` in `sim/stop_time_test.cc`, and `src/jobs/steps/boundary_estimator_test.cc`.

**Not covered.** The first two long steps are not foreseen. The verdict turns as they run.
