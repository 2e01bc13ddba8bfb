# H740: Deleted regions were not counted against the disks

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A power-on brought the deleted regions of two groups back beside a third, and writers stalled. The restore of a backup hung
  behind the cuts of the regions that had been deleted for it.
- **Cause.** Admission counted only live regions. The load suspends the sweeps.
- **Fix.** Each other group counts with the larger of its live regions and those of its last cut. `floe restore --group --cut` checks the room too. If
  a backup does not fit beside the old cuts, its restore first saves a checkpoint and expires them. It fails if the disks fill nevertheless.
- **Rejected.** Always expiring the cuts before a load, which would destroy them for a backup that then proves damaged.
- **Cost.** On tight disks, a creation can need a checkpoint of the group that has deleted a region. The message says so.
- **Tests.** `test_regions_that_a_restore_brings_back_count_against_the_disks`, `test_backup_is_restored_in_place_of_deleted_regions`.
