# L704: A waiting thaw blocked an alarm

State: fixed

- **Found by:** An independent tester (a model), on real processes.
- **What happened:** `floe freeze` waited for a long step, and `floe thaw` waited for that freeze. An alarm with a shorter deadline ended as `unknown`, and the power cut lost a write.
- **Cause:** The thaw held the mutex that orders freezes and thaws during its whole wait.
- **Fix:** An alarm does not take that mutex. It waits only for a thaw whose commit is queued, and makes every other waiting thaw fail with a conflict.
- **Rejected:** Running the thaw after the alarm's freeze. It was requested before the outage, and would end the freeze that the outage needs.
- **Cost:** The operator repeats such a thaw.
- **Test:** `AlarmPriorityTest.AlarmOvertakesAThawThatWaitsForAFreeze`.
