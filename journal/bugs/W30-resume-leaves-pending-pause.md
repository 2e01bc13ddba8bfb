# W30: `floe resume` exited with 0, but an interrupted `floe pause` still paused the job

State: fixed

Found by an independent tester (a model). Both commands were given during one long step.

**Cause.** `resume` acted only on a paused job.

**Fix.** It withdraws a pending pause, or waits for one that is already ending the processes.

**Cost.** A `floe pause` that is still waiting fails.

**Test.** `test_resume_withdraws_a_pending_pause`.
