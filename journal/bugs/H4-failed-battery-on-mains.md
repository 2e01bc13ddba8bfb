# H4: `OL RB` at 0% froze a cluster on the mains for good

State: fixed

**Found by** an independent tester (a model). `floe thaw` was refused.

**Cause.** A decline of the charge to 20% or less ended only when the charge rose.

**Fix.** Without `DISCHRG` it ends after 2 minutes if the UPS reports a defect, and otherwise after 15.

**Cost.** The cluster still freezes for that time, since the fall looks like an outage.

**Test.** `UpsTrackerTest.ABatteryThatFailsOnTheMainsIsNoLastingOutage`.
