# W721: Writes that a group's restore had discarded returned after a drop

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** `floe restore --group` ran while a leaving laptop stored its manifest. After the drop of an idle node, the group held its cut
  mixed with two discarded pages.
- **Cause.** A drained node publishes beside a view change. It listed its pages before the rollback deleted them, and the root was added after the
  rollback had set `obsolete_root_count`, so it counted as newer.
- **Fix.** A root is obsolete, and clears no mark, for each group that was rolling back at any time between the closing of the gates and the commit.
  The removal of ended jobs from a region's users had the same flaw, and now checks the group's `rollback_version`.
- **Rejected.** Failing the whole publication. A rollback can stay open for long, and the laptop's other groups would depend on its memory meanwhile.
- **Tests.** `GroupCutTest.ManifestThatOverlapsARestoreCountsOnlyForTheOtherGroups`.
