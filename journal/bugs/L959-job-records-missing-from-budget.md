# L959: The jobs' records were missing from the freeze's budget

State: fixed

**Found by** an independent tester (a model). After 100 finished jobs with 900 kB of arguments, a freeze that was predicted at 0.1 s missed 10 s.

**Cause.** Every cut writes each job's whole request, but only the output was counted.

**Fix.** The records count in the credit, the reserve and the prediction. A cut omits the arguments and the environment of a finished job, except `HOME`,
which locates its undo logs, and except in a batch allocation, whose next command is compared with them. A home refuses a job whose record would exceed the
budget that it has for output, or 4 MiB if that is more.

**Rejected.** Evicting finished jobs early: users would lose their results to save bytes that nothing reads.

**Test.** `Blobs.CommandsOfFinishedJobsCostNoTime` and `Blobs.CommandsOfRunningJobsAreCountedAndBounded`. Without the fix both freezes fail.
