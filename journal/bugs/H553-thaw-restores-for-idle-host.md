# H553: A thaw restored the freeze, because a new host had died before its first step

State: fixed

- **Found by** CI: `test_freeze_completes_without_a_new_host_that_has_run_no_step` failed in 1 of 2 whole runs, and in 1 of 15 on one core.
- **Cause.** The joiner got its tasks, and died before it became a home. The freeze left it out instead of dropping it. The thaw went by its last report,
  which had tasks, so it waited for the node timeout and restored the freeze. No write was lost, but every client and task ended.
- **Fix.** The thaw asks the record whether the node holds a task's progress, as a drop does.
- **Tests.** `ThawKeepsTheGenerationWithoutAJoinerThatTheFreezeLeftOut`, and `tests/bindings/test_joining_hosts.py`.
