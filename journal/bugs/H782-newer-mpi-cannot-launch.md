# H782: Open MPI 5 and MPICH from 4.2 could not launch on several machines

State: fixed

Found by an independent tester (a model).

**Cause.** PRRTE calls the `rsh` component `ssh`, and takes its parameters with `--prtemca`. Hydra fails if the command that stands for rsh exits
before its proxy has connected.

**Fix.** The parameters depend on `mpirun --version`. The shell waits for a lock that the first agent holds until every rank has started. The topology
file that MPICH 5 keeps open in /tmp is not named as damaged.

**Cost.** One waiting process for each host during the start.

**Test.** tests/mpi/test_mpi_versions.py has mocks, since Debian has none of these versions. test_mpi_machines.py and the tests of aborts, signals and
pauses also ran with conda-forge's Open MPI 5.0.11, MPICH 4.2.3 and MPICH 5.0.2.
