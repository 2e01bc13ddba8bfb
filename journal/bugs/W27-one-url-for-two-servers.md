# W27: One URL for different servers hid a silent one, and one node that lost its server blocked the thaw

State: fixed

**Found by** an independent tester (a model). With a local server on each machine, the status stayed `PROTECTED` while one was
silent. A node that lost the server in an outage kept the cluster frozen.

**Cause.** Reports were merged by URL alone, and a silent report of an outage outranked all others.

**Fix.** Reports are merged by URL and resolved address, with the machine's name for a loopback address. A silent outage ends once
another node has seen the mains return at that URL since it began. A node that saw no outage does not end it.

**What failed**, as a second tester (a model) showed. At first a self-test of another UPS at the same URL ended the silent outage. Another server counts only if its outage began within 2 s of that one.

If one URL meant UPSes on different circuits, the cluster still thawed while the silent one was on battery, with no alarm to follow. So another
server now counts only once the silent one's deadline has passed, and its node still runs.

**Cost.** Such a thaw comes up to one deadline later. A battery that outlasts the deadline can still end after it, while the status says `UNPROTECTED`.

**Test.** `PowerSummaryTest.OneUrlDoesNotHideASecondServer`,
`PowerSummaryTest.ASilentOutageEndsOnceAnotherNodeSeesTheMainsReturn`,
`PowerSummaryTest.AnotherServerEndsNoSilentOutageWhileItsBatteryMayLast`.
