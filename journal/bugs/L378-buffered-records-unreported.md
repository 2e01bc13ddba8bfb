# L378: A completed freeze lacked buffered records and named no file

State: fixed

**Found by** an independent tester (a model). Diskless NetCDF, Zarr, `_pyio`, ZIP, `gzFile` and NetCDF beside a thread had none of their records after a power cut.

**Cause.** libfloe flushed only the libraries that it knew.

**Fix.** A cut ends the processes that have files open ([closing and undoing files](../closing-and-undoing-files.md)).

**Test.** `test_freeze_and_power_cut` in tests/bindings/test_file_writers.py.
