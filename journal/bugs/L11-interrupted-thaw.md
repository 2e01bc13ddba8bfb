# L11: An interrupted thaw ended a later freeze

State: fixed

- **Found by** an independent tester (a model). The thaw waited for a silent node, and was interrupted. A later `floe freeze` said
  `SAFE`, and the cluster thawed when the node returned.
- **Cause.** The node repeated the request for 60 s without its client. A request that was queued on a link had no limit at all.
- **Fix.** The request is cancelled with its connection, and the leader confirms it with the sender just before the commit. A thaw
  that still waits is refused once a later freeze was requested. A `floe freeze` that an existing freeze answers commits nothing,
  so only its own leader knows of it; after a change of leader, a thaw whose caller still waits goes ahead.
- **Cost.** Up to two round trips for each thaw.
- **Tests.** `InterruptedThawHasNoEffect`, `WaitingThawDoesNotEndALaterFreeze` and `ResentThawDoesNotWithdrawALaterAlarm` in
  `sim/request_test.cc`.
