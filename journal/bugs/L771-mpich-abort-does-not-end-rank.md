# L771: Under MPICH, MPI_Abort did not end the rank

State: fixed

Found by an independent tester (a model). A rank ran on into `floe_complete_save`, and its partial file became the job's save. After `MPI_Abort(0)`
the job ran on for good.

**Cause.** MPICH's abort sends a command to its launcher and returns. The launcher killed only the proxy, which the agent did not watch.

**Fix.** The agent relays the rank's PMI socket, and drains it before it judges a save, so an abort that precedes the save is always seen. The end of
an unreleased proxy fails the job, or after the signal the save. The relay hides a rank's exit, so ranks that save without `MPI_Finalize` leave their
launcher healthy. `MPI_Abort(0)` fails the job too, which keeps its restart cut.

A rank of Open MPI exits in `MPI_Abort`, perhaps with the status of a signal save. The preloaded library intercepts `PMIx_Abort` and leaves a marker.

**Rejected.** Watching only the proxy is a race with the launcher. Waiting 100 ms for its end was enough for Open MPI 4.1.4, and not for 5.0.11.

**Cost.** A thread for each agent of MPICH. For an Open MPI whose PMIx is no shared library, that wait is the only check, so each signal save takes at
least 100 ms.

**Test.** tests/mpi/test_mpi_ranks.py: `test_abort_fails_the_job` and `test_save_in_which_a_rank_aborts_never_counts`.
