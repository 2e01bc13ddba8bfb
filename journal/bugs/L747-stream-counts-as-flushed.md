# L747: Any C stream counted as flushed

State: fixed

**Found by** an independent tester (a model). CFITSIO, and HDF5 with its stdio driver, lost the records before a freeze, silently.

**Cause.** `fflush` was trusted unless the file looked compressed.

**Fix.** A freeze trusts a stream only in a program whose libraries are all on a list, and otherwise ends the process. A checkpoint also trusts a file that ends with a line of text, and names any other, with a pause ([the options](../checkpoints-without-restarts.md)). Ending every process at a freeze was rejected: a thaw would erase a dataset that the start creates.

**Tests.** `test_freeze_ends_a_process_whose_stream_a_library_may_use`, and `h5py_stdio` in tests/bindings/test_file_writers.py.
