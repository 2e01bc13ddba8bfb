# L373: An alarm's retry saved a job in mid-step with 200 s left

State: fixed

- **Found by** an independent tester (a model): three idle nodes of eight took 40 s to reboot at an outage.
- **Cause.** The first failed attempt stopped all writes, so no job could reach a step boundary for a retry.
- **Fix.** Until the alarm's deadline, a retry admits writes and waits for the jobs. See [the alarm's rule](../alarm-rule.md).
- **Tests.** `AlarmRuleTest`, `BoundaryOracle`, and `test_job_resumes_although_idle_nodes_rebooted_for_longer_than_the_node_timeout`.
