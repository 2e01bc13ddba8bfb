# L330: A disk quota defeated a freeze under `PROTECTED`

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** Three nodes with a Btrfs quota of 300 MiB each admitted 320 MiB of regions. The freeze never completed.
- **Cause:** All accounting of space used `statvfs`, which omits the quotas of users, groups and Btrfs subvolumes.
- **Fix:** The free bytes and inodes are the least of the file system's and of those quotas (`linux/disk/disk_quota`). A worker thread
  reads them about once a second, and after each change of a file if there is a quota. A deletion under a Btrfs quota starts a commit,
  without which the space came back only after 30 s.
- **Cost:** Regions that could never be written are refused. A soft limit counts as a hard one.
- **Limits:** Only root can list the parents of a Btrfs qgroup, so their limits need `disk_size`. The code for users and groups follows
  the kernel's interface, but was not run against a real quota: the test kernel has none.
- **Test:** The two Btrfs tests in `tests/test_disk_space_limits.py`.
