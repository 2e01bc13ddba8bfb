# H915: A deferred yield blocks a job for 5 s if its tasks make different numbers of exchanges

State: open

**Found by** an independent tester (a model). Six tasks in a chain called `floe_exchange` once for each neighbor. With a deadline of 7 s, 5 of 80 freezes interrupted the job. On 3ba315a6, which has no deferral, none did.

**Cause.** `ProgressTable::find_yield_deferral` compares the call counts of all tasks, but exchanges match by pair. A task at an end cannot reach the count of the others, so the deferral lasts until its timeout.

**Proposed fix.** Defer only the peers that a blocked task awaits, by the count of that pair. Or withdraw a deferral once no task advances.

**Test.** `UnequalCallCountTest` is an expected failure.
