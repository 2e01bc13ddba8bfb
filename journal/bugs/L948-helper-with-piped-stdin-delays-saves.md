# L948: A helper with a pipe as stdin added 20 s to each signal save

State: fixed

Found by an independent tester (a model). With `sh <<EOF &` in the rank's script, a freeze with a deadline of 20 s lost the finished save.

**Cause.** L775's fix took each reader of a pipe for a filter, and waited twice for 10 s.

**Fix.** A pipe that has no writer while the model runs makes no filter. Each wait is 3 s, and the job's stderr reports a filter that is then killed.

**Rejected.** Waiting while a filter makes progress: a monitor makes progress forever.

**Cost.** A helper that has a live writer and neither reads nor exits adds 6 s. A filter that needs longer than the waits loses its remaining output.
A helper that still works on input that had ended before the save is killed with the ranks, as before L775.

**Test.** tests/mpi/test_mpi_save_bounds.py: `test_helper_that_never_exits_does_not_fail_a_cut`.
