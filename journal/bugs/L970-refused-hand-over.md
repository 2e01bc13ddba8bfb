# L970: A refused hand-over of a job made every later cut fail

State: fixed

**Found by** the simulator. A job moved to another home just as `floe restore --group` rolled its group back. No cut completed afterwards: each timed out while stopping the old home.

**Cause.** The leader refused the commits of both homes. The old home returned that error from the middle of `hand_over_job`, so the job stayed among those in transit, for which
the stop point of every cut waits. A refusal for another reason, such as a silent host, would also have lost the only copy of the job.

**Fix.** The old home repeats its commit until the location has changed, or it has applied a rollback of the group.

| Option | Why not |
|---|---|
| Resume the job after any refusal | The new home's commit could still succeed, and both would run it. |

**Cost.** None.

**Test.** `src/jobs/refused_hand_over_test.cc`.
