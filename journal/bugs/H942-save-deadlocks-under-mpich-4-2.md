# H942: A save deadlocked under MPICH 4.2 on several machines

State: fixed

Found by a developer (a model), in the first run of test_mpi_machines.py with MPICH 4.2.3. One rank waited in `floe_complete_save`, and the others for
a message that it had sent.

**Cause.** A waiting rank drives its sends by probing `MPI_COMM_SELF`, which made no progress on that version's network.

**Fix.** Under MPICH it probes `MPI_COMM_WORLD`, for a rare tag.

**Cost.** None.

**Test.** `test_rank_that_has_saved_makes_the_network_of_mpich_progress`, with a mock.
