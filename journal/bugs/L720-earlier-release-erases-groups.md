# L720: One start of an earlier release erased every named group

State: fixed

**Found by** an independent tester (a model). One machine booted 36616be for 5 s while the cluster was off. The next power-on reported the same cut,
without the regions of any named group.

**Cause.** The seal kept version 1 when groups were added. The earlier node rewrote it without the fields that it did not know, under the same term and
version, and the formation took the first of equal records.

**Fix.** The seal has [version 2](../versions.md), on which 36616be and 3ba315a6 exit. A seal of version 1 with two parts of one cut in one group, which only such a
rewrite produces, counts as damaged, so the other disks' seals are used.

**Not covered.** Disks that this release has not yet started on still have version 1, and 36616be can rewrite them.

**Cost.** No downgrade.

**Tests.** `test_upgrade_writes_seals_that_earlier_releases_refuse`, and `test_start_on_the_disks_of_a_later_release_changes_no_byte`, which also passed before.
