# W570: A requeued command repeated or omitted lines of its job's output

State: fixed

**Found by** CI, in one of two runs of the Slurm test: its output file had `step 200` twice. A line that the ranks print in each save made that certain.

**Cause.** Only its next request acknowledges what a command has printed, and the command exited at the reply that showed the pause.
By reading, the home also forgot the cursor after 10 minutes, so after a longer wait in the queue the lines since a SIGKILL were skipped.

**Fix.** The command repeats its request until a paused job has no new output. The home keeps the cursor of a job that an allocation can resume.

**Tests.** `test_requeued_script_resumes_an_mpi_job_on_its_new_hosts`, `AllocationTest`.
