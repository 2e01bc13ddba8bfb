# K28: Every detach waited for any silent home

State: fixed

- **Found by** an independent tester (a model). An idle laptop could not leave until another node answered, or for `node_timeout`.
- **Cause.** A detach's stop point needs every node, and only an alarm shortened the wait for a silent one.
- **Fix.** Once a detach has less than `node_timeout` left, a silent node is dropped at the end of its lease. With more time it is
  awaited, so that a short pause costs no rebuild.
- **Cost.** Such a detach can drop a node that is only paused, whose clients must then connect again.
- **Limit.** A silent node with unsaved writes cannot be dropped (K7), and the detach then fails at its deadline.
- **Tests.** `DetachWithAShortDeadlineDropsASilentHome` in `sim/silent_node_test.cc`;
  `test_an_idle_laptop_detaches_beside_a_silent_node`.
