# L88: After a long silence, a freeze got more time than the battery had

State: fixed

**Found by** an independent tester (a model). A server with no runtime was stale for the first 32 s of a 40 s battery. The freeze
took 20 s as its deadline.

**Cause.** An outage was assumed to be at most half a deadline old.

**Fix.** That bound applies only if the server reports a runtime or a charge. `AnOutageAfterALongSilenceKeepsHalfOfTheDeadline`
demanded the wrong behaviour, and was replaced by a test of both cases.

**Cost.** After a long silence, such a freeze does not wait for a step boundary.

**Test.** `UpsTrackerTest.AnOutageAfterALongSilenceKeepsHalfOfTheDeadlineOnlyIfItIsMeasured`.
