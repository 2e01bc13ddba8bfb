# H738: `floe mpirun` was refused for good after a rollback of the default group

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** Each start failed with "it does not fit the disks".
- **Cause.** `check_room` simulated a creation in the default group with `rollback_version` 0. The restore of a backup ignored that error, and so
  skipped its check of the space.
- **Fix.** `check_room` checks only the space.
- **Tests.** `GroupCutTest.SavesFitAfterARollbackOfTheDefaultGroup`.
