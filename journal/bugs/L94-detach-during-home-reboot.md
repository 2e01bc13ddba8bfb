# L94: A host detached in mid-step when its job's idle home rebooted

State: fixed

Found by an independent tester (a model). `floe detach` exited with 0, and the job never ran again.

**Cause.** The readmitted home answered that it had no task on the node before the drop had given it its jobs back.

**Fix.** The leader discards a round of answers that overlaps a drop.

**Cost.** A detach waits for the drop.

**Test.** `test_detach_waits_for_the_step_while_the_job_home_reboots`.
