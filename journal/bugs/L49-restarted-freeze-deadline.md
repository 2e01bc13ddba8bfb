# L49: A freeze that restarted forgot the UPS's shorter runtime

State: fixed

**Found by** an independent tester (a model). An idle machine rebooted while a freeze waited for a long step, and the next attempt
outlasted the battery.

**Cause.** A request that joined a freeze shortened only the current attempt.

**Fix.** The scheduler keeps the earliest deadline of the joined requests for every attempt.

**Cost.** None.

**Test.** `PowerExecution.FreezeThatRestartsKeepsTheShorterRuntimeOfALaterOutage`.
