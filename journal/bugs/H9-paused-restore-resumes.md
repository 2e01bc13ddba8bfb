# H9: A new leader ran the jobs of a paused restore

State: fixed

- **Found by** an independent tester (a model). The leader died during `floe restore --paused`.
- **Cause.** The record held only the cut of a restore.
- **Fix.** It also holds `--paused` and `--without`. An automatic rollback to that cut stays paused unless a job has written
  since. At first that also paused a job that had been resumed, as a second tester (a model) showed. The fix of L53 keeps the `resume`.
- **Cost.** None.
- **Tests.** `KeepsARestorePaused` in `sim/leader_change_test.cc`, and `test_rollback_after_a_paused_restore_keeps_a_resumed_job_running`.
