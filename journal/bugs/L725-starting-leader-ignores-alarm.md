# L725: An alarm saved no group if the dead writer had been the leader

State: fixed

- **Found by:** An independent tester (a model), on real processes.
- **What happened:** The leader died with one group's writes, in a cluster of three nodes or during a view change. No freeze began, and every group lost its writes.
- **Cause:** The new leader's start waited for the dead node, and only its drop could end that wait. The drop needed a recorded alarm, which only a started leader committed.
- **Fix:** A leader commits an alarm and its deadline on receipt, also while it is starting (`leader/cuts/alarm_record`). Such a leader also accepts the thaw that withdraws it.
- **Cost:** As under any other leader, the whole space is no longer rolled back automatically while that alarm lasts.
- **Tests:** `LeaderOfThreeDies`, `LeaderDiesDuringAViewChange` and `ThawEndsAnAlarmThatAStartingLeaderHasRecorded` in sim/group_alarm_test.cc.
