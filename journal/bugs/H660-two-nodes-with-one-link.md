# H660: Two nodes that each had one link did not reach each other

State: partly fixed

- **Found by:** A tester (a model), on seven nodes in network namespaces. In 10 of 13 runs a read stalled for over 20 s, and once for over 150 s. Alarms completed.
- **Cause:** The only route passes both neighbours and the leader. A link tried it only if it had not yet tried the peer's neighbour as a plain relay,
  and at most once. It also kept one dial for each first relay, so one route replaced another.
- **Fix:** A link tries the leader's route at every backoff, and keeps one dial for each route.
- **Open:** If one of the two is the leader, it has no route to offer. The other node counts as lost, and does not rejoin until a link is repaired (4 of 4 runs).
  A relay would have to forward through its own relay. This has no expected-failure test, since a change of the leader would make it pass.
- **Tests:** `test_two_nodes_with_one_link_each_reach_each_other`. It was not run with only one of this fix and the relay in the heartbeat.
