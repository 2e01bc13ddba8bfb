# L768: A requeue ran a finished job again

State: fixed

Found by an independent tester (a model). A requeue after the model's last `floe_should_save` let the job finish. The requeued command replaced it,
and the history fell from 400 records to 1.

**Cause.** Only a job that could resume was continued. A finished one was replaced, as for a new command.

**Fix.** The same command attaches to a finished or failed job, and prints its unread output and its result, if Slurm has requeued it
(`SLURM_RESTART_COUNT` differs in the same allocation), or if no command has reported the end (`is_result_reported`).

**Rejected.** Attaching whenever the allocation is the same breaks a script that runs one command in a loop.

**Cost.** After a killed command, a deliberate rerun reports the old result once, with a message.

**Test.** tests/mpi/test_allocations.py: `test_next_command_reports_a_job_that_has_ended` and `test_command_runs_again_once_its_result_is_reported`.
