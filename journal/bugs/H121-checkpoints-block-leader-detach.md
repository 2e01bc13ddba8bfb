# H121: The leader could not detach while checkpoints or exports overlapped

State: fixed

- **Found by** an independent tester (a model). With two clients that called `floe_checkpoint` in a loop, the detach failed at its
  deadline, and SIGTERM froze the cluster.
- **Cause.** The leader handed over only while no cut was running or waiting.
- **Fix.** It hands over in its turn at the stop point, unless a freeze runs. The waiting requests are repeated at the successor.
- **Test.** `sim/busy_leader_test.cc`.
