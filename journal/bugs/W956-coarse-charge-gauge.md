# W956: A charge that fell in large, slow steps started no freeze

State: fixed

**Found by** an independent tester (a model), with a mock UPS that showed `OL` while its charge fell by 25 points every 125 s.

**Cause.** One decrease counts as a recalibration, and was forgotten after 2 minutes, so such steps never added up.

**Fix.** Two successive decreases of 5 points or more within 15 minutes are an outage.

**Rejected.** Freezing on one large decrease, as the manual had said. A recalibration of a battery on the mains looks the same, and
`SelfDischargeJitterAndARecalibrationAreNoOutage` requires that it stops no job. The manual now states that rule, so the tester's case with a single decrease still starts no freeze.

**Test.** `UpsTrackerTest.LargeDecreasesOfACoarseGaugeAreAnOutage`.
