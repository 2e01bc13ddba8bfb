# H1012: A power-on left healthy hosts with a low dirty limit for their first step

State: fixed

**Found by** a developer (a model), in the logs of a rehearsal on 36 machines. One node started at 4.6 MB/s, and had a limit of 378 MB for 24 s. It wrote back 4.2 GB in its first steps.

**Cause.** The probe and the verification of the links run beside the reload, which saturates the event loops. They were repeated only once a node had many dirty pages.
A probe also waits for the slowest of four fixed peers, so one slow node lowered the rates of its four predecessors.

**Fix.** Nodes below 60% of the median rate repeat both, up to eight times in the first 50 s, with other peers each time. A repeated verification starts with messages of half a second at the present rate, so that it measures less latency.

**Rejected.** Starting from the rate before the power cut, or from the disks': the network may have changed meanwhile, and the bound needs a measurement.

**Cost.** A node whose link is really slow is probed eight times after each change of the leader.

**Test.** `LinkRateTest.RatesThatAPowerOnHasLoweredRecoverBeforeAWriterNeedsThem` fails without the fix.
