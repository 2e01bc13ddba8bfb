# H23: The thaw waited for half of the highest runtime ever seen

State: fixed

**Found by** an independent tester (a model). A UPS that had once reported 300 s and then 110 s never counted as recharged.

**Cause.** The tracker kept the maximum.

**Fix.** It keeps the last runtime before the outage, as the manual says.

**Cost.** None.

**Test.** `UpsTrackerTest.RecoveryNeedsHalfOfTheRuntimeJustBeforeTheOutage`.
