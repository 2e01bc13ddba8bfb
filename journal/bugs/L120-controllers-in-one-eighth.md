# L120: Detached and battery nodes put most controllers into one eighth of the cluster

State: fixed

- **Found by** an independent tester (a model), by reading. With 24 mains nodes among 200 members and no racks, the controllers were
  nodes 0 to 4, so the death of three consecutive machines would fail a freeze.
- **Cause.** The eight ranges of ids that stand for racks span all members.
- **Fix.** No three controllers lie within a consecutive eighth of the attached mains nodes. Ranges of only those nodes were rejected:
  every detach would shift them, and replace the etcd ensemble.
- **Test.** `DetachedAndBatteryNodesGiveNoEighthAMajority` in `sim/controller_outage_test.cc`.
