# L33: A node whose task had ended could not be dropped while the job ran

State: fixed

- **Found by** an independent tester (a model). Two checkpoints after its task's end, the node died at an alarm, and the freeze
  failed.
- **Cause.** A job's hosts changed only when its tasks moved.
- **Fix.** 100 ms after its last task has exited, also in mid-step, a host flushes its links, leaves the barrier tree and the
  collective exchange, syncs its tasks' files and is removed from the job's location. If it is the home, it first hands the job over.
  See [job-homes.md](../job-homes.md).
- **First fix.** The job gave the host up at its next boundary, by a new assignment. A death before that boundary still failed the freeze.
- **Cost.** Two commits for each batch of such hosts. A job that shrinks to one host keeps synchronizing through its home.
- **Tests.** `FinishedHostTest` and `HostOfAFinishedTaskDies` in `sim/job_outage_test.cc`;
  `test_death_of_the_host_of_a_finished_task_defeats_no_freeze`.
