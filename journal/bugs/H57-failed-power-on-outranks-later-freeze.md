# H57: A failed power-on outranked a later freeze

State: fixed

**Found by** an independent tester (a model). Two of five nodes powered on with `--without` the others, and could not read the cut. The
other three then ran and froze. At the next power-on the two refused to join, and advised emptying the disks that had the freeze.

**Cause.** The failed formation had sealed a far higher term, and records were ordered by term alone.

**Fix.** No version counts as published until its restore commits. A node that has seen no publication since two branches diverged
adopts the record of a node that has (`Replica::abandon_failed_formation`).

**Rejected.** Making the running cluster form again above that term would stall it for about 10 s.

**Cost.** None in operation. `models/formation.pml` has no `--without`, and so does not check this rule.

**Test.** `StaleState.FailedPowerOnWithoutTheMajorityDoesNotOutrankALaterFreeze`.
