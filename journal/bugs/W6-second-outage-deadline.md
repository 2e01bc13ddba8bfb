# W6: The status offered 28 s after an early thaw, but the next outage got 2 s

State: fixed

**Found by** an independent tester (a model). The second freeze interrupted a job under `PROTECTED`.

**Cause.** On the mains the reported runtime counted alone, but on battery also the estimate that the first outage had drained.

**Fix.** Once the mains has lasted 5 s, a reported runtime or charge replaces the estimate, also for the next outage. Before that
the estimate counts on the mains too.

**Cost.** After a long outage, the deadline stays short for 5 s.

**Test.** `UpsTrackerTest.ASecondOutageHasTheTimeThatWasReportedOnTheMains`.
