# H986: A finished job failed if its working directory was read-only

State: fixed

Found by an independent tester (a model). The ranks exited with 0, and `floe wait` with 1.

**Cause.** L777's fix failed the job if it could not copy the final restart files to the working directory.

**Fix.** The copy then goes to a new directory in /var/tmp, and the job's stderr names it and the host. The job fails only if that fails too.

**Rejected.** Discarding the files with a notice, which is L777 again.

**Cost.** The copy is on one machine, and many systems clean /var/tmp after some weeks.

**Test.** tests/mpi/test_mpi_save_bounds.py: `test_final_files_are_kept_if_the_working_directory_refuses_them`.
