# H9: A new leader ran the jobs of a paused restore

State: fixed

- **Found by** an independent tester (a model). The leader died during `floe restore --paused`.
- **Cause.** The record held only the cut of a restore.
- **Fix.** It also holds `--paused` and `--without`. An automatic rollback to that cut stays paused unless a job has written
  since.
- **Cost.** None.
- **Tests.** `KeepsARestorePaused` in `sim/leader_change_test.cc`.
