# W8: A dropped node opened a deleted region

State: fixed

**Found by** an independent tester (a model), under random load.

**Cause.** `RegionService` answered from the node's record without a lease. A deposed leader answered from its record likewise.

**Fix.** Without a lease the node asks the leader. The leader reads etcd before it answers about regions or cuts.

**Cost.** One read of etcd for each such request that reaches the leader. Concurrent requests share it.

**Tests.** `StaleState.DroppedNodeDoesNotOpenADeletedRegion` and `DeposedLeaderDoesNotAnswerFromItsRecord`.
