# L552: The death of an idle mains node failed the freeze, if it was the home of a job on laptops

State: partly fixed

- **Found by** a review of the simulator's exemptions, and then by seed 102 of `--groups --events export,faulty-alarm,protected-alarm,view-change-alarm`.
- **Cause.** The third fix of [K14](K14-suspend-during-a-long-step.md) put the only copy of such a job's record on a node with no task.
- **Fix.** A host is the job's [standby](../job-homes.md#standbys).
- **Second fix.** In a cluster with a battery node, the end of a group's last job brings the periodic checkpoint forward to within 2 s. That costs one checkpoint, which stalls no job.
  A standby for an ended job was rejected: the laptops return their pages to that same home, so it would be needed anyway.
- **Limit.** The home is still needed before the job's first release, while its tasks move, and from its end until that checkpoint, if checkpoints are on.
- **Tests.** `sim/standby_test.cc` and `tests/bindings/test_job_standby.py`, which has a strict expected failure for the last case.
