# L33: A node whose task had ended could not be dropped while the job ran

State: partly fixed

- **Found by** an independent tester (a model). Two checkpoints after its task's end, the node died at an alarm, and the freeze
  failed.
- **Cause.** A job's hosts changed only when its tasks moved.
- **Fix.** A job that stops, as for a cut, gives up each host whose tasks are all done. The cut waits for that.
- **Cost.** One assignment, once, and the sync of L80.
- **Remains.** The node stays a host, in the job's barrier tree, until the first cut after its task's end.
- **Tests.** `HostOfAFinishedTaskDies` in `sim/job_outage_test.cc`.

**Open.** The host's death before that cut fails a freeze. The expected failure
`test_death_of_the_host_of_a_finished_task_defeats_no_freeze` in tests/bindings/test_job_moves.py shows it.
