# L52: A second silent UPS, or one that died with the leader, started no checkpoint

State: fixed

**Found by** an independent tester (a model). A power cut 20 s after the silence lost every write.

**Cause.** One flag in the leader's memory stood for all servers, and began as false.

**Fix.** The leader tracks each server, and handles one that it has never heard once there are unsaved writes. That alone failed:
the checkpoint waited for the dead leader and was not repeated. It is repeated every 5 s until it completes.

**Cost.** A new leader takes one more checkpoint while a server is silent.

**Test.** `PowerExecution.UpsServerThatDiesWithTheLeaderStartsACheckpoint`,
`test_each_server_that_falls_silent_starts_a_checkpoint`.
