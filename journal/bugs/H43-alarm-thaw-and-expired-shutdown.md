# H43: `floe freeze --alarm` thawed by itself, and a joining node revived an expired `FSD`

State: fixed

**Found by** an independent tester (a model). An operator's alarm during an outage ended with the outage. A node that joined after
a forced shutdown had expired froze the cluster for another 15 minutes.

**Cause.** An alarm that joined a freeze kept that freeze's cause. Each node timed the forced shutdown from its own start.

**Fix.** Every freeze that an operator requests clears the cause. The cluster record says that the forced shutdown has expired,
and a node that has seen nothing else adopts that.

**Cost.** A script that runs `floe freeze --alarm` in an outage must also run `floe thaw`.

**Test.** `PowerExecution.OperatorsAlarmDuringAnOutageDoesNotThawByItself`,
`PowerExecution.NodeThatJoinsAfterAForcedShutdownHasExpiredStartsNoFreeze`.
