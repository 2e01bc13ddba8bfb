# L85: A freeze passed over each boundary at which a process was exiting

State: fixed

Found by an independent tester (a model). With one task done in each step, the job ran five more steps after the alarm
and was interrupted.

**Cause.** A job cannot stop while a process exits, so its home released the next step at once.

**Fix.** The home withholds that step for about one step time, at least 2 s. The wait is bounded because the process may
be waiting for the other tasks. It is repeated, twice as long, only after another task is done.

**Cost and limits.** A job whose done process waits for the others is idle for that time once, when it must stop.

**Test.** `HoldWaitsAtABoundaryForAProcessThatIsExiting` in src/jobs/job_service_test.cc.
