# H915: A deferred yield blocks a job for 5 s if its tasks make different numbers of exchanges

State: fixed

**Found by** an independent tester (a model). Six tasks in a chain called `floe_exchange` once for each neighbor. With a deadline of 7 s, 5 of 80 freezes interrupted the job. On 3ba315a6, which has no deferral, none did.

**Cause.** `ProgressTable::find_yield_deferral` compares the call counts of all tasks, but exchanges match by pair. A task at an end cannot reach the count of the others, so the deferral lasts until its timeout.

**Fix.** Exchanges with no `floe_should_yield` between them count as one call. The manual already asks that all tasks poll after the same calls, so their counts are then equal.
For other programs, a host reports a task that has waited in a call for 100 ms, and the home withdraws a deferral under which no task computes.

| Longest of 20 simulated stops | 1 host | 2 hosts | 4 hosts |
|---|---|---|---|
| Before | | | over 5 s |
| Only the withdrawal | 1.0 s | over 60 s | |
| Both | under 1 s | under 1 s | 1.03 s |

The withdrawal alone leaves each window to chance, as on 3ba315a6, and the windows double.

**Rejected.** Deferring only the peers that a blocked task awaits. That advances one task along a chain for each report, which takes 250 ms.

**Cost.** Tasks that make equal exchanges but do not all poll between them now have unequal counts, and depend on the withdrawal.

**Tests.** `UnequalCallCountTest`, `UnequalPollCountTest`, and the case `kExchangePerSide` of `YieldDeferralTest`.
