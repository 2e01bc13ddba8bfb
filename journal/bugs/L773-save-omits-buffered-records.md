# L773: An MPI save omitted non-advancing Fortran output and the rows of PyTables

State: fixed

**Found by** an independent tester (a model). All records before a pause were missing, silently.

**Cause.** An inquiry about a unit's size leaves libgfortran's format buffer, and `H5Fflush` leaves PyTables' rows.

**Fix.** libfloe runs FLUSH on the unit, and the Python binding flushes PyTables' files.

**Tests.** tests/mpi/test_mpi_flushes.py.
