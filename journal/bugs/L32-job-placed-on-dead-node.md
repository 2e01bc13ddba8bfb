# L32: A job was placed on a dead node, which could then not be dropped

State: fixed

- **Found by** an independent tester (a model). A job started within the node timeout of an idle node's death. The cluster
  stayed `degraded` until a restore.
- **Cause.** A first placement, or a resumption, made a node a host before it had answered, and a host cannot be dropped.
- **Fix.** A job without hosts is placed only once each planned host has answered. It waits until a silent node returns or is
  dropped. Leaving silent nodes out at once was rejected: a slow node would get no task, and not every program can move.
- **Cost.** One round trip at each start. A start beside a dead node waits for its drop.
- **Tests.** `JobStartsWhileAnIdleNodeIsDead` and `JobResumesWhileAFormerHostIsDead` in `sim/job_outage_test.cc`.
