# H985: A failed signal save stalled the job for 10 minutes

State: fixed

Found by an independent tester (a model). Rank 0 saved without the others, and waited in `MPI_Finalize`.

**Cause.** H786's fix removed the timeout of 10 s for ranks that have written nothing, and its test was changed to omit `MPI_Finalize`.

**Fix.** The preloaded library creates a marker in `MPI_Finalize` and `PMPI_Finalize`. The 10 s apply again if a rank has entered it since the signal,
and any rank has written nothing.

**Rejected.** Watching the launcher's protocol: the barrier of `MPI_Finalize` looks like any other.

**Cost.** A statically linked MPI still stalls for 10 minutes. A save fails if one rank has finalized while another writes nothing for 10 s, as it
does if one has exited.

**Test.** tests/mpi/test_mpi_signals.py: `test_save_of_ranks_that_do_not_agree_never_counts_without_a_check`, whose program calls `MPI_Finalize`
again.
