# W711: After a power-on the status said PROTECTED, and a second outage interrupted the job

State: fixed

**Found by** independent testers (models), in three forms. The second outage came while the tasks ran their set-up before `floe_run_task`, while the first
step waited for its pages, or inside a step of 25 s whose length the hosts had forgotten. The status predicted 1 to 3 s each time.

**Cause.** The home released a restored job at once, so the start of its processes and the reload counted as part of a step. Only a host knew the step
time, and a new host began at 0.

**Fix.**
- A job whose tasks have all called `floe_run_task` before is launched like a moved one, and stays stopped until every process is there again. Unlike a move
  this has no timeout, and a process that fails still fails the job.
- It then waits until its hosts' preload would take under a twentieth of the deadline more.
- If it reloads inside its first step all the same, as without the cut cache, the prediction adds the time to write all pages that are not in memory.
- The hosts report their estimates to the home, which stores the greatest in the job's record and sends it with each assignment.
- A job that has neither ended a step nor yielded makes the status `UNPROTECTED`, unless it is restartable. So does one from a cut of an earlier release, for one step.
- So does a page request that has been open for 5 s.

| Option | Why not |
|---|---|
| Set `is_moving` for every restored job | A start that reads its pages from the disks would time out after a minute, and its tasks would move away from their pages. |
| Hold a job at its first start too | Floe cannot tell the set-up of a task from a plain program, whose writes must not be repeated. |
| `UNPROTECTED` in every first step after a restore | A job with one long polling step would be unprotected until its next checkpoint, for no reason. |

**Cost.** One more round trip to start a restored job, and one to ask for the preload. The first step no longer overlaps a preload of over a twentieth of the
deadline, which includes pages that the job does not use. Each host reads its tasks' poll times four times a second.

**Tests.** `sim/stop_time_test.cc` (`RestartedJob`, for a power-on, a rollback, a resume and a move, and the first four and the last of `StopTime`) and
`tests/bindings/test_stop_times.py`.

**Not covered.** A node that is no host of the job does not hold it during its preload; the prediction counts those pages. The time to map 2 TB of pages that are
in memory is not predicted. A link that makes no progress shows only through a page request or a heartbeat that needs it.
