# L64: A detach moved a job's spooled output inside its stop point

State: fixed

**Found by** an independent tester (a model). An alarm's freeze waited behind up to 128 MiB for each job, and missed a short
deadline.

**Cause.** `JobHome::hand_over_job` sent the whole spool in one message while the cluster was stopped. So did the recovery of a
dropped home's job, and the first update of a new backup.

**Fix.** All three send the output ahead of the job, in pieces of 256 KiB (`jobs/output_staging`). A detach or a join does so before
its stop point, and gives way to a freeze. In a stop point, a pending freeze makes the sender skip to the newest 4 MiB.

**Cost.** If a job's home is dropped during a freeze, `floe run` loses the unread output beyond those 4 MiB, and reports that. The
cut would not have held it.

**Tests.** `sim/spool_move_test.cc` and `test_spooled_output_does_not_delay_a_freeze_during_a_detach`.
