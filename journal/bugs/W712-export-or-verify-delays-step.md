# W712: An export or a verification at the alarm made the freeze interrupt a job

State: fixed

- **Found by:** An independent tester (a model), on real processes.
- **What happened:** `floe verify` or `floe export` started 0.5 s before an outage, under `PROTECTED`. A step of 2 s then did not end within 15 s, and the job was `interrupted`.
- **Cause:** Reads paused only at the stop point, so the verification took the disks from the step for which the freeze waited. And since [L22](L22-snapshot-in-step.md)
  a freeze admitted every image while it waited for a step, although an image holds frames that the step needs.
- **Fix:** The nodes pause an operator's verification while a freeze waits for the jobs. A freeze admits an image only if a process of a task has requested it, which
  `FLOE_JOB_ID` shows. Any other export waits, and then uses the freeze's cut. An export of an earlier cut does not begin during an alarm either, unless that has failed: in the simulator, a burst of them filled two slow links and failed an alarm of 5 s.
- **What failed:** At first these waits had no bound. Another tester (a model) showed steps that wait for a plain client's snapshot, for `env -i floe export` or for `floe verify`, and the freeze interrupted them.
  An export now waits for at most twice the predicted step, and only while the freeze has time to spare. A verification waits for at most a quarter of the deadline.
- **Rejected:** Pausing every verification: a restore and a drop verify cuts, and the freeze may depend on them.
- **Cost:** A step that waits for such a command is delayed by that bound. After it, the command competes with the step again. An export that is already reading a cut continues.
- **Tests:** `StepMayWaitForTheExportAndTheVerificationOfAnotherProcess`, `ExportOfNoTaskWaitsForTheFreeze`, `ExportOfACutWaitsForTheAlarm` and `VerificationPausesWhileTheFreezeWaitsForAStep` in sim/alarm_priority_test.cc.
