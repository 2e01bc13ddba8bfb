# H783: A save deadlocked on two parallel NetCDF files

State: fixed

Found by an independent tester (a model).

**Cause.** `nc_sync` is collective, and ran in the order of ncids, which differs between ranks.

**Fix.** It runs in the order of paths, as for HDF5.

**Cost.** None.

**Test.** `test_save_syncs_parallel_netcdf_files_in_one_order`.
