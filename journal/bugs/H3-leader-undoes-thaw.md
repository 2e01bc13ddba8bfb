# H3: A new leader undid the operator's thaw

State: fixed

- **Found by** an independent tester (a model). A UPS server fell silent in an outage. After `floe thaw` and a change of leader,
  the cluster froze again.
- **Cause.** The override was only in the leader's memory.
- **Fix.** The thaw commits it to the record. It ends when the server answers again.
- **Cost.** None.
- **Tests.** `KeepsTheOperatorsThawOfASilentOutage` in `sim/leader_change_test.cc`.
