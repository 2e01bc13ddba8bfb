# L330: A disk quota defeated a freeze under `PROTECTED`

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** Three nodes with a Btrfs quota of 300 MiB each admitted 320 MiB of regions. The freeze never completed.
- **Cause:** All accounting of space used `statvfs`, which omits the quotas of users, groups and Btrfs subvolumes.
- **Fix:** The free bytes and inodes are the least of the file system's and of those quotas (`linux/disk/disk_quota`). A worker thread
  reads them about once a second, and after each change of a file if there is a quota.
- **Cost:** Regions that could never be written are refused. A soft limit counts as a hard one. Under a Btrfs quota, freed space
  counts only from the next commit (H339).
- **Regression:** An independent tester (a model) found that the 128 MiB for etcd left a cluster with 167 of 300 MiB unable to write. A quota
  reserves 16 MiB for each member.
- **What failed:** `BTRFS_IOC_START_SYNC` after a deletion. It can itself wait 30 s for the next periodic commit, which stalled imports and
  checkpoints. With the call on a thread of its own, one run in five still took 30 s longer.
- **Limits:** Only root can list the parents of a Btrfs qgroup, so their limits need `disk_size`.
- **Test:** The two Btrfs tests in `tests/test_disk_space_limits.py`. Quotas of users and groups have no automated test. `read_disk_quota`
  alone was run as an ordinary user on ext4 and XFS, under an emulated Linux 6.12. It matched hard, soft and inode limits, EDQUOT came
  within 1 MiB of its figure, and it did not block on a frozen file system.
