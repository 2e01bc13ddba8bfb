# L1080: A new leader never reached a writer whose only link led to the previous leader

State: fixed

**Found by** seed 11000168 of the simulator at 3ba315a6. Two laptops reached only the leader, which relayed their links. It lost its role just after an alarm, and no freeze completed in 240 s.

**Cause.** A leader learns a relay only from a link that works, and its own default relay is itself. It probed a silent node through other nodes only for 9 s,
and did not use the result as a route. The node itself kept the last hints of the isolated leader, which named no route to any node. A real link also tries two random relays, which finds one node among hundreds too late.

**Fix.** The node through which a probe succeeds becomes the silent node's relay in the heartbeat. For as long as a node is silent, each other controller probes it every 2 s.

**Cost.** Those probes. A relay that is no controller is still found only in the first 9 s, or by chance.

**Test.** `BrokenLinkTest.NewLeaderFindsAWriterThatReachesOnlyThePreviousLeader`.
