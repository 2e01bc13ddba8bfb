# W780: Open MPI's ranks got another PATH

State: fixed

Found by an independent tester (a model). A script ran the system's Python instead of the caller's virtual environment.

**Cause.** An absolute path to mpirun implies `--prefix`, and the rank took its proxy's variables.

**Fix.** The rank keeps the caller's `PATH` and `LD_LIBRARY_PATH`.

**Rejected.** Running mpirun by its name: its daemons need the prefix.

**Cost.** A program that finds libmpi only through a default prefix of mpirun needs `LD_LIBRARY_PATH`.

**Test.** `test_rank_has_the_search_paths_of_the_caller`.
