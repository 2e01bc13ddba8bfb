# L571: An MPI job's HDF5 file lacked records after a restart, with no warning

State: partly fixed

**Cause.** A save flushed the libraries that libfloe knew, which HDF5 was not, and named only open files with a compressed suffix. The ranks are killed after a save, so no exit wrote the rest.

**Fix.** A save flushes HDF5 files too, collectively if they are parallel. The rank reports what it has flushed, and its node names every other file that the task has open for writing.
MPI-IO held no data in the test, but its descriptor looks like that of any unknown library, so its files are named.

**Tests.** `test_open_hdf5_or_mpi_io_file_has_each_record_once`, `test_open_file_that_libfloe_cannot_flush_is_named`. `test_open_compressed_file_has_each_record_once`.

Python's compressors and zlib's `gzFile` now [end their member](../checkpoints-without-restarts.md#two-grades-of-flush) at a save. **No sound mechanism is known for any other.** A rank continues after a checkpoint, and a forked copy of it cannot exit: it lacks MPI's threads, and its exit
would end the stream that the rank continues. Ending the ranks at each save breaks the promise that a checkpoint restarts none.
