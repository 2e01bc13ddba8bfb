# W736: One group's cut reset the unsaved time of all

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** The status said that a crash would lose 1 s while a write was 21 s old. Each new leader began every group's interval from that
  time. On an idle cluster it grew without bound.
- **Cause.** Each node kept one time, that of the newest cut of any group.
- **Fix.** A node keeps a time for each group that may differ from its base cut, and reports the oldest. A new leader counts every interval from it,
  so a checkpoint can be early but not late. The status also names the groups that have no cut, the unsynced files of every group's last cut, and a
  group's automatic rollback, and it forgets the job reports that precede a rollback.
- **Rejected.** A time for each group in every heartbeat reply, which would only spare some early checkpoints.
- **Tests.** `GroupCutTest.UnsavedTimeIsThatOfTheGroupWithTheOldestUnsavedWrite`, `GroupCutTest.NewLeaderDoesNotPostponeTheCheckpointOfAGroup`,
  `GroupCutsTest.StatusNamesTheUnsyncedFilesOfEveryGroup`.
