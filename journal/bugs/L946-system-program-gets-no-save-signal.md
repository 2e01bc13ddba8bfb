# L946: A model in /usr/bin never got the save signal

State: fixed

Found by an independent tester (a model). A freeze of Debian's `gmx` waited for its whole budget and saved nothing.

**Cause.** L770's fix took every program in /usr/bin that had not loaded MPI for a utility.

**Fix.** Only a list of names counts as utilities. Any other system program gets the signal if no better receiver exists, together with the scripts
that trap it.

**Rejected.** Signalling every system program after a delay: `timeout` would kill a model that starts slowly.

**Cost.** An unlisted utility with a handler gets the signal if the model has none, as it did before L770.

**Test.** tests/mpi/test_mpi_save_bounds.py: `test_program_in_usr_bin_gets_the_signal`.
