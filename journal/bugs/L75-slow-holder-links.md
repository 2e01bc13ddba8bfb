# L75: Slow links of holders were in no dirty limit

State: fixed

**Found by** an independent tester (a model). Six of 24 founders had a tenth of the link rate, and the freeze failed under
`PROTECTED` with no fault.

**Cause.** As for L46, a holder counted at its disk's rate.

**Fix.** That of L46. Stripes still do not avoid a slow link, so the limits fall instead.

**What failed.** That alone passed only narrowly, and missed the deadline after other changes, because whole stripes went through relays
with slow links. A writer avoids a relay for a minute once it has taken three times as long as the others. The test's freeze takes 14 s of
20 s, twice what its credit assumes.

**Cost.** That of L46.

**Test.** `FlushContentionTest.SlowLinksInSeveralSetsLowerTheDirtyLimits`.
