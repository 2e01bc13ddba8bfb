# H460: An invalid save ended the periodic checkpoints

State: fixed

**Found by** the simulator, in 7 of its first 100 seeds with an MPI job. After an invalid save at a periodic checkpoint, every job stayed held.

**Cause.** The hold returned the failure as an error, which ended the scheduler's loop before it released the jobs.

**Fix.** The hold records the failure, and the attempt fails with it.

**Test.** `test_periodic_checkpoints_continue_after_an_invalid_save`.
