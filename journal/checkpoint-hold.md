# Bringing many jobs to a boundary

## Problem
A checkpoint held the slowest job, released the others, and repeated that for the rest. It waited for the sum of the steps, so eight jobs
with steps of 30 to 60 s outlasted half the deadline. It also held every job before it knew that all nodes answer.

| Option | Wait | Idle time of a job | Verdict |
|---|---|---|---|
| Slowest first | The sum of the steps | Up to that sum | Replaced |
| Hold all at once | The longest step | The longest step, also for a job with steps of 1 ms | Rejected without a trial |
| Release the jobs that stopped early in a round | Several rounds | | Rejected without a trial: a slow job near its boundary looks fast |
| **Hold a job only if another step would end after the last job stops** | The longest step | Its own step | Chosen |

Each job's home times its steps. A job that is late is expected to need half of its delay more. With the whole delay, jobs in their first
steps would release each other just before the last of them stops.

In the simulator, with those eight jobs and two with steps of 0.1 and 3 s, each periodic checkpoint came within 65 s of being due, and no
job was held for more than 1.25 of its steps plus 1.5 s. With a node silent for 10 s, a job was held for under 0.1 s meanwhile.

Waiting now costs the other jobs nothing, so a periodic checkpoint waits without a deadline. It does so outside an attempt, which would
block exports and the transfer of the leadership.
