# H339: Writers stalled for 30 s under a small Btrfs quota

State: fixed

- **Found by:** an independent tester (a model). It is a cost of L330's fix.
- **How it showed:** With a quota of 300 MiB and 15 MiB of regions that were rewritten and checkpointed in a loop, writers stalled for
  32 s at a time. Before that fix the longest stall was 0.4 s. An outage lost nothing.
- **Cause:** Btrfs counts deletions only at a commit, every 30 s, so a node that has written its quota's worth since the last one sees no room.
- **Fix:** After a deletion, a thread of its own calls `syncfs` if the quota is over half used. The tester's longest stall fell to 1.4 s.
- **Cost:** Up to one sync of the whole file system a second, under such a quota.
- **What failed:** `BTRFS_IOC_START_SYNC` after deletions, which can itself block for 30 s.
- **Test:** `test_rewrites_under_a_btrfs_quota_do_not_stall`.
