# W21: A leader with a shorter node timeout allowed stale reads

State: fixed

**Found by** an independent tester (a model), with 30 s on the cut-off leader and 2 s on the other nodes.

**Cause.** A new leader derived the length of its predecessor's leases from its own configuration.

**Fix.** A restore stores its leader's node timeout in the record. No leader of the generation grants a longer lease than that allows,
and each assumes that its predecessor granted the longest. A node renews by the length that it was granted.

**Cost.** The record has one more field. A longer `node_timeout` lengthens the leases only from the next restore on.

**Test.** `StaleState.LeaderWithAShorterNodeTimeoutOutwaitsTheLeasesOfItsPredecessor`.
