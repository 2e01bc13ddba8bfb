# L33: A node whose task had ended could not be dropped while the job ran

State: partly fixed

- **Found by** an independent tester (a model). Two checkpoints after its task's end, the node died at an alarm, and the freeze
  failed.
- **Cause.** A job's hosts changed only when its tasks moved.
- **Fix.** Once all tasks of a host have exited, the job stops at its next step boundary and gives that host up.
- **Cost.** One assignment for each such host, and the sync of L80.
- **Remains.** Until that boundary the node is in the job's barrier tree, and may relay other hosts' arrivals. Removing it in mid-step
  would need a protocol that rebuilds a round in progress, which was not attempted.
- **Tests.** `HostOfAFinishedTaskDies` and `HostOfAFinishedTaskDiesBeforeTheNextCut` in `sim/job_outage_test.cc`. The expected failure
  `test_death_of_the_host_of_a_finished_task_defeats_no_freeze` shows what remains.
