# L33: A node whose task had ended could not be dropped while the job ran

State: fixed

- **Found by** an independent tester (a model). Two checkpoints after its task's end, the node died at an alarm, and the freeze
  failed.
- **Cause.** A job's hosts changed only when its tasks moved.
- **Fix.** When its last task has exited, a host syncs its tasks' files, flushes its links and tells the home, which needs nothing more
  from it: the host is then [idle](../job-homes.md#idle-hosts). If it is the home, its last task leaves `floe_run_task` only after the hand-over.
- **Earlier fixes.** The job gave the host up at its next boundary, and then 100 ms after the exit, in three calls to it. A death before
  their end still failed the freeze.
- **Limit.** Until the report has left, about one round trip after the exit, only that machine knows the exit status and the last output.
  No system can save those.
- **Cost.** Three commits for each batch of such hosts. A job that shrinks to one host keeps synchronizing through its home.
- **Tests.** `ExitedHostTest` in `sim/idle_host_test.cc`; `FinishedHostTest` and `HostOfAFinishedTaskDies` in `sim/job_outage_test.cc`;
  `test_death_of_the_host_of_a_finished_task_defeats_no_freeze`.
