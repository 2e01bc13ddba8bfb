# L90: A rate that SIGHUP lowered did not reach the dirty limits

State: fixed

**Found by** an independent tester (a model). After `disk_rate` fell to a fifteenth, a freeze needed twice its deadline under
`PROTECTED`.

**Cause.** The reload changed only the throttles. The measured rates followed at the next flush.

**Fix.** The disk and the network report their configured limits, and every measured rate is read as at most that limit.

**Cost.** None. A reload cannot stand for a device that slows unnoticed, which the simulator's tests cover.

**Test.** `test_a_reloaded_rate_lowers_the_dirty_limits`.
