# H304: Concurrent exports exceeded a node's memory bound

State: fixed

- **Found by** an independent tester (a model). 32 exports took a node with `memory` 16 MiB to 165 MiB, where 96 MiB are documented.
- **Cause.** Only each command limited its reads in progress.
- **Fix.** A node reads at most 8 MiB for all exports and snapshots at a time, in the order of their requests.
- **Cost.** One export keeps 4 MiB in progress, so it never waits. Three or more take turns.
- **Test.** `test_concurrent_exports_stay_within_the_memory_overhead`: a peak of 195 MiB before, and 56 to 60 MiB after.
