# W5: A cut-off node said SAFE after a thaw and a lost write

State: fixed

**Found by** an independent tester (a model), from the recorded limit K11.

**Cause.** A node without a leader reported its own last record, and so did a leader that had been deposed.

**Fix.** The verdict on a freeze that no leader has confirmed is `UNKNOWN`. A leader reads etcd before it reports a frozen or restoring cluster.

**Cost.** The nodes that remain after most controllers have halted say `UNKNOWN`. `floe wait-safe` still answers for their own machines.

**Tests.** `test_node_without_a_leader_does_not_call_its_freeze_safe` and `StaleState.DeposedLeaderDoesNotConfirmItsFreeze`.
