# W737: `last_good_cut` named a cut that a group's restore had abandoned

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** `floe wait` advised a cut that held the job at a later step than it had failed at.
- **Cause.** A cut counted as abandoned only if all its parts were.
- **Fix.** The list of cuts has `abandoned_groups`. In the same way, full disks now leave each group its last restart cut, where they left one in the
  cluster.
- **Tests.** `test_last_good_cut_is_not_abandoned_for_the_group`, `GroupCutsTest.CutIsAbandonedForEachGroupSeparately`,
  `GroupCutsTest.EachGroupKeepsItsOnlyRestartCutOnFullDisks`.
