# L776: An open HDF5 file of the latest format could not be opened after a restart

State: fixed

**Found by** an independent tester (a model). The job failed with "file is already open for write".

**Cause.** A flush leaves the superblock's status flags set, and the rank is killed after its save.

**Fix.** The flush clears the flags, and libfloe sets them again before the program continues. Clearing them at the restart was rejected: each rank's observer would have to tell a stale flag from that of a rank that has just opened the file.

**Tests.** tests/mpi/test_mpi_flushes.py.
