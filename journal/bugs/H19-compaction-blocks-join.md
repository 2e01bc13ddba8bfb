# H19: A compaction with no space blocked a rejoin

State: fixed

Found by an independent tester (a model). In 1 of 18 attempts, a dropped node could not join after a rebuild had filled the
disks.

**Cause.** The round held the stop permit and the sweep lock while its writes waited for space.

**Fix.** The leader abandons a round once the disks are full and have stored nothing for 2 s.

**Cost.** None measured.

**Test.** `UnequalDisks.CompactionThatHasLostItsSpaceBlocksNoJoin` in `sim/unequal_disks_test.cc`.
