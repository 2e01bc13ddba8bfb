# W22: `PROTECTED` although the dirty pages did not fit

State: fixed

Found by an independent tester (a model). Another program left 4 MiB on one disk of three, or took every inode. The status
said `PROTECTED`, and the freeze failed.

**Cause.** The verdict did not consider space. A seal needs a new inode, and the reserve file lent only blocks.

**Fix.** The verdict asks whether the flush fits. An alarm's freeze goes without a full disk (L40). A file system with under
64 free inodes counts as full, and the reserve file lends its inode.

**Cost.** An alarm's freeze without a full third disk leaves all cuts with redundancy 1, until that disk has room. No system can avoid that: two disks with
room cannot survive the loss of two, and the alternative is to lose the unsaved writes. The freeze reports its redundancy.

**Test.** `UnequalDisks.AlarmFreezesWithoutADiskThatAnotherProgramHasFilled` in `sim/unequal_disks_test.cc`, and
`test_freeze_needs_no_free_inode` in `tests/test_shared_resources.py`.

**Other freezes.** The first fix applied only to alarms, so `floe freeze` and `floe down` still failed. The exclusion applies to every
freeze, at the same cost: `test_freeze_completes_without_a_full_disk` in tests/test_shared_resources.py.

**Regression.** An independent tester (a model) found that an alarm excluded disks with under 128 MiB free, on which the flush fit,
and so left every cut with redundancy 0. The estimate omits etcd's reserve (H14), which a flush may use. Such a disk is excluded only
after it has refused a fragment or has no room for one: `test_alarm_keeps_a_disk_whose_reserve_fits_the_flush`. The report has one flag for refusals,
`is_migration_blocked`, so a fragment of a migration that is refused during the alarm also counts.
