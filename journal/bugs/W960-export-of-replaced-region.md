# W960: An export of a region that was deleted and created again wrote zeros

State: fixed

- **Found by** an independent tester (a model), on real processes, with no fault and no named group.
- **How it showed.** Deletions had queued at the leader. `floe export` began before that of its region, and `floe import` created the region again. The export wrote zeros and exited with 0.
- **Cause and fix.** Those of [W722](W722-export-overlaps-group-restore.md).
- **Tests.** `GroupCutTest.ExportOfARegionThatIsCreatedAgainBeforeItsStopPointStartsAgain`.
