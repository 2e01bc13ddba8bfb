# W11: `floe pin` exited with 1 although it took effect

State: fixed

- **Found by** an independent tester (a model). The power was cut while the pin waited for a seal.
- **Cause.** The command retried through another node, and reported that no node was running.
- **Fix.** `pin` and `unpin` are sent through one node only. `detach` and `revoke` keep an unknown outcome until a retry succeeds.
  A job command that a freeze interrupts reports an unknown outcome too.
- **Cost.** A `pin` whose node dies must be repeated by hand.
- **Tests.** `test_pin_whose_node_dies_reports_an_unknown_outcome` in `tests/test_request_outcomes.py`.
