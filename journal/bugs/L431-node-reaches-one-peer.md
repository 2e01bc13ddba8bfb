# L431: A node that reached only the leader stalled a view change and an alarm's freeze

State: fixed

- **Found by** the simulator, which had no relays.
- **Cause.** The leader drops only a node that it cannot reach, and the other nodes chose their relays at random. After five tries they tried
  one more in up to 16 s, so in a large cluster most of them never found the one node with a path.
- **Fix.** Each heartbeat names a relay for each node that answers: the leader, or the relay of the leader's own link. A link tries it third.
  Dropping the node instead would not save one that has written.
- **Tests.** `test_writer_reaches_only_one_other_node` on 20 machines. The simulator now relays through the hint, in
  `AlarmFreezesWithANodeThatReachesOnlyTheLeader` and in `view-change-alarm`.
