# W953: After one yield, the status ignored the measured step time

State: fixed

**Found by** an independent tester (a model). Step 0 polled `floe_should_yield`, and yielded for a checkpoint. Later steps took 25 s and did not poll. With a
deadline of 15 s the status said `PROTECTED` with 3.3 s, and the outage interrupted the job.

**Cause.** After a yield, `BoundaryEstimator` used only the time since the last poll or the start of the present step, which is near 0 at the start of each step.

**Fix.** The host samples that time every 250 ms, and keeps the peak of past steps as it does for the step time. A step that is resumed after a yield also
keeps its time so far, which counts again if a later yield fails.

| Option | Why not |
|---|---|
| Forget the yield when a step ends with no poll | A step that polls once, and then computes for 25 s, would still be hidden. |
| Measure the gaps in `floe_should_yield` | More work in a call that inner loops make, for 250 ms of precision. |

**Cost.** A job that polls is predicted up to 250 ms higher.

**Tests.** `YieldDoesNotHideLongStepsThatDoNotPoll` in `sim/stop_time_test.cc`, and `src/jobs/steps/boundary_estimator_test.cc`.
