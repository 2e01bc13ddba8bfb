# L1: Growth, or one node's restart, ended the tolerance of a rack's loss

State: partly fixed

- **Found by** an independent tester (a model). A cluster grew from 18 to 24 nodes, or one of 24 restarted. Wiping a rack of
  three then lost a completed freeze.
- **Cause.** Only new holders were placed by rack. A split of a holder set ignored racks, and the nodes that moved kept their
  fragments of the old set.
- **Fix.** Every plan limits each set to two members of a rack, including those that only keep old fragments, and adds a set if
  a rack of an eighth of the holders needs one. The usual migration moves the stripes.
- **By detaches alone.** A property test found that the separate evacuation of the most urgent leaving node could put a third fragment of
  a stripe into one rack, until the set's migration ended. Such a set migrates in one step.
- **Cost.** A join or a detach that changes the number of sets copies more fragments, and that urgent node waits for the others of its set.
- **Set by set.** If the disks lack the room for all sets, those that have room migrate first. That cannot help a cluster whose only set
  splits: its remaining members take all its stripes in any order.
- **No fix is possible** for the time of the migration after a cluster reaches the size that the promise needs: the stripes were written
  when it had too few nodes for that rack, and copying them takes time. The status is `UNPROTECTED` meanwhile, and names the rack.
- **Tests.** The four `PlacementTest.Rack*` tests of growth, restarts, detaches and that report in `src/store/placement_test.cc`.
  `FreezeCompletesDuringTheMigrationAfterGrowth` in `sim/unnamed_rack_test.cc` is the expected failure for what remains.
