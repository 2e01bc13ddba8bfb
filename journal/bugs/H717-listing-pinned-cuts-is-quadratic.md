# H717: Listing the cuts was quadratic in the pins, and blocked the leader

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** With 700 pins and about 160 commands, an alarm missed its deadline.
- **Cause.** `list_cuts` computed the group's history for each cut.
- **Fix.** It computes each history once. A request for the last cut of a region or a group lists no cuts.
- **Tests.** `GroupCutsTest.ListsManyPinnedCuts`.
