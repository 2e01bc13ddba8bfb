# K9: A cut omits what a library has buffered

State: open

**Found by** an independent tester (a model). A NetCDF file had none of the records of the steps before a completed freeze.

**Cause.** libfloe flushes only C, gfortran and Python files.

**Proposed fix.** Flush NetCDF, HDF5 and C++ streams too, or name their files. Not tried yet.

**Test.** `test_a_freeze_holds_the_netcdf_records_of_every_step`, an expected failure.
