# H10: Each new leader restarted the checkpoint interval

State: fixed

- **Found by** an independent tester (a model). With an election every 12 s, 60 s went unsaved at an interval of 15 s.
- **Cause.** The interval counted from the leader's start. The deadline of an inherited alarm did too, which the simulator excused
  by asking for a second freeze.
- **Fix.** The interval counts from the last cut, whose age every node reports. The record holds a cut's deadline on its leader's
  clock, which a successor knows from the heartbeats. The simulator requires the first freeze to complete.
- **Cost.** None.
- **Tests.** `DoesNotPostponeTheCheckpoint` and `KeepsTheDeadlineOfAnAlarm` in `sim/leader_change_test.cc`.
