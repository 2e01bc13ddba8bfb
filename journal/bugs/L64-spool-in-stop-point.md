# L64: A detach moves a job's spooled output inside its stop point

State: open

**Found by** an independent tester (a model). An alarm's freeze waits behind up to 128 MiB for each job, and can miss a short
deadline.

**Cause.** `JobHome::hand_over_job` sends the whole spool while the cluster is stopped.

**Proposed fix.** Send the spool before or after the stop. Not tried yet.

**Test.** `test_spooled_output_does_not_delay_a_freeze_during_a_detach`, an expected failure.
