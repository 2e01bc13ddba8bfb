# H300: Lost answers of a UPS server delayed the thaw

State: fixed

- **Found by** the campaign's matrix on an overloaded machine. Three clusters of 16 nodes were still frozen 60 s after the mains had returned.
- **Cause.** Each poll that timed out restarted that node's wait for 5 s of stable mains, and the thaw waits for every node that gets answers.
- **Fix.** Only a silence, which is 2 s without an answer, restarts the wait.
- **Cost.** None measured. A second outage that lies wholly within such a gap is missed, as is one between two polls.
- **Test.** `UpsTrackerTest.OnlySilenceRestartsTheWaitForStableMains`.
