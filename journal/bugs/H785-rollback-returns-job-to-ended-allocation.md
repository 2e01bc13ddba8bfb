# H785: A rollback returned a job to its ended allocation

State: fixed

Found by an independent tester (a model). After a node's reboot the job ran on the hosts and in the environment of its first allocation. And `floe
resume` outside an allocation was undone after 5 s.

**Cause.** The allocation was only in the job's record, which a rollback replaces. A resume left the job waiting for a command.

**Fix.** A restored job of an attached command is paused until that command reconnects. If the cut has an earlier `attachment_id`, the command first
sends its request again. `floe resume` ends the wait for a command. That and a new allocation of a background job are checkpointed before the job
runs.

**Rejected.** The cluster record is too small for environments. A checkpoint alone covers neither the restore of an older cut nor a cluster whose
checkpoints are off.

**Cost.** A restored job starts up to 0.5 s later. A background job that is restored to a cut before its present allocation still gets the earlier
one.

**Test.** tests/mpi/test_allocations.py: `test_rollback_keeps_the_present_allocation`, `test_background_job_is_checkpointed_in_its_new_allocation` and
`test_resume_outside_an_allocation_lasts`.
