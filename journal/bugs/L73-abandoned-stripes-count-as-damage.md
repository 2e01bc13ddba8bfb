# L73: Abandoned stripes counted as damaged disks, and barred a drop

State: fixed

- **Found by** an independent tester (a model). Of 24 nodes, two idle ones died 9 s apart during an alarm. The second was never
  dropped, and the freeze failed.
- **Cause.** A new layout makes holders refuse the stripes in flight. The migration then looked up their fragments, and each
  holder that lacked one recorded damage. The drop counted those disks against every holder set.
- **Fix.** That lookup records no damage, since nothing shows that the stripe is live. A damaged disk counts only in its own
  holder sets, as it does in the status.
- **Cost.** None.
- **Tests.** `AbandonedStripesCostARebuildNoTimeoutsAndVerifyBlamesNoHealthyNode` in `src/store/migrator_test.cc`, and
  `DamagedDiskCountsOnlyInItsOwnSets` in `src/store/placement_test.cc`. `sim/alarm_during_migration_test.cc` covers an
  alarm during a detach, a join and a rebuild.
