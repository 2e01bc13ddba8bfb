# H741: One group's long step blocked every group's checkpoint for a silent UPS

State: fixed

- **Found by:** An independent tester (a model), on real processes.
- **What happened:** The UPS server fell silent while one group was in a step of 10 minutes. No other group got a cut, not even on request.
- **Cause:** That checkpoint, and the one for a laptop that cannot detach, saved all groups at one instant. It held the mutex of checkpoints while it waited for the step.
- **Fix:** The leader gives each group with unsaved state its own checkpoint, which waits for that group's jobs outside the mutex.
- **Cost:** One cut for each group.
- **Test:** `GroupAlarmTest.LongStepDoesNotDelayAnotherGroupsCheckpointForASilentUps`.
