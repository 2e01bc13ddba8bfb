# W954: A polling step that also called a collective could not be stopped

State: fixed

**Found by** an independent tester (a model). Two tasks polled `floe_should_yield` every 5 ms in one long step, and ended each iteration in `floe_allreduce`. One had little
work, so it mostly waited there. The status said `PROTECTED`, and the outage interrupted the job.

**Cause.** The busy task yielded, so the allreduce never completed. The home withdrew its request and tried again later, which succeeded only if no task was waiting at that instant.

**Fix.** Each task counts the collectives, neighbour barriers and exchanges that it has entered in its step. If a yielded task is behind a running one, the home
defers the request to that count: `floe_should_yield` returns 0 for a task below it. The byte of `floe_get_yield_flag` is now the task's own. All tasks then complete the call, and yield at their next poll. Tasks that make
different numbers of exchanges may never reach the count, so a deferral ends after 5 s, twice as long in each later attempt, and plain requests alternate with it.
The prediction includes the wait in the call, as a time without a poll ([W953](W953-yield-hides-long-steps.md)).

| Option | Why not |
|---|---|
| Raise the flag just after a collective | The node does not see direct collectives, and a task can enter the next within microseconds. |
| Let each yielded task pass one more call | In a chain of exchanges the leading tasks advance too, so the others never catch up. |
| Document an allreduce of the flag | The promise has no such condition. |

**Cost.** One store to the task's own cache line in each such call and each step.

**Tests.** `src/jobs/yield_deferral_test.cc`, for the three calls on one, two and four hosts, and `tests/bindings/test_stop_times.py`.
