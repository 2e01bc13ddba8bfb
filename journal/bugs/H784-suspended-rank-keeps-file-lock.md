# H784: A suspended rank's file lock failed the recovered job

State: fixed

Found by an independent tester (a model). After a partition the new rank could not open its NetCDF-4 file.

**Cause.** A lapsed lease suspends tasks, which keep their locks, and HDF5 locks each file that it opens.

**Fix.** A job gets `HDF5_USE_FILE_LOCKING=FALSE` unless the caller has set that variable. The lease already keeps the old writer from running.

**Rejected.** Killing tasks when the lease lapses loses work in every leader election. A node that is cut off cannot learn that it was dropped.

**Cost.** HDF5 no longer refuses a second writer. A lock that a program takes itself, as SQLite does, stays until the lost node returns or is switched
off.

**Test.** `test_suspended_task_holds_no_lock_on_its_hdf5_file`.
