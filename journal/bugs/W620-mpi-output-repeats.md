# W620: An MPI job that returned to an earlier save repeated its output

State: fixed

**Cause.** A cut held the last save, but all output up to the cut. So did the job after a failed save of `--save-signal`. Only a notice marked the repetition.

**Fix.** Each save records the end of the output, with its unterminated lines, and both cases truncate the output there. Unlike a [repeated step](K22-repeated-output.md),
a restarted rank skips no work. The node's log gets the last 4 KiB that a failed save removes, since they may have its cause.

**Tests.** `RingJob.finish` in tests/mpi, and the simulator's MPI job, whose check no longer excuses a step after a notice.
