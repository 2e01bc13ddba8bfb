# L1: Growth, or one node's restart, ended the tolerance of a rack's loss

State: partly fixed

- **Found by** an independent tester (a model). A cluster grew from 18 to 24 nodes, or one of 24 restarted. Wiping a rack of
  three then lost a completed freeze.
- **Cause.** Only new holders were placed by rack. A split of a holder set ignored racks, and the nodes that moved kept their
  fragments of the old set.
- **Fix.** Every plan limits each set to two members of a rack, including those that only keep old fragments, and adds a set if
  a rack of an eighth of the holders needs one. The usual migration moves the stripes.
- **Cost.** A join or a detach that changes the number of sets copies more fragments.
- **Remains.** Older stripes are exposed until that migration ends, and the status does not show it.
- **Tests.** `RackToleranceSurvivesGrowthAndRestarts` and `RackToleranceSurvivesRandomMembershipChanges` in
  `src/store/placement_test.cc`.
