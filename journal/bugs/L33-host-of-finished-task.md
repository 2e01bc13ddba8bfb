# L33: A node whose task had ended could not be dropped while the job ran

State: partly fixed

- **Found by** an independent tester (a model). Two checkpoints after its task's end, the node died at an alarm, and the freeze
  failed.
- **Cause.** A job's hosts changed only when its tasks moved.
- **Fix.** Once all tasks of a host have exited, the job stops at its next step boundary and gives that host up.
- **Cost.** One assignment for each such host, and the sync of L80.
- **Remains.** Until that boundary the node is in the job's barrier tree, and may relay other hosts' arrivals. It matters only if its tasks have written
  no page, since otherwise the node counts as changed (K7).
- **Designed, not built.** Once its tasks have exited, the host would sync their files and flush its links, and the home would stop
  listing it. A drop would then remove it from the round, the collective exchange, the neighbour links, the step limit and each open
  call. That changes every job whose tasks end at different times, and still leaves the relays of jobs with over 32 hosts.
- **Tests.** `HostOfAFinishedTaskDies` and `HostOfAFinishedTaskDiesBeforeTheNextCut` in `sim/job_outage_test.cc`. The expected failure
  `test_death_of_the_host_of_a_finished_task_defeats_no_freeze` shows what remains.
