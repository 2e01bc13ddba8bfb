# L86: A server that fell silent in an outage raised the dirty limits

State: fixed

**Found by** an independent tester (a model). While a freeze waited for a step boundary, the deadline rose from 38 s to 240 s, and
the freeze outlasted the battery.

**Cause.** The cluster's deadline skipped a silent server on battery, for the case that an operator had thawed the cluster.

**Fix.** It skips that server only while no alarm is raised.

**Cost.** None.

**Test.** `PowerExecution.ServerThatFallsSilentInAnOutageKeepsTheDeadline`.
