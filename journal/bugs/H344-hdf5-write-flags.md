# H344: An HDF5 file of the latest format needed `h5clear` after a freeze

State: fixed

**Found by** an independent tester (a model). An h5py file with `libver="latest"` could not be opened after a completed freeze and a power cut.

**Cause.** Version 3 of the superblock has flags that are set while the file is open for writing. A flush leaves them, and libhdf5 refuses a file that has them.

**Fix.** libfloe clears the flags after its flush, also before the first step, and sets them again when a step begins. It changes only a superblock whose
checksum it can confirm. A file whose task dies inside a step may be inconsistent, and libhdf5 still refuses it.

**Cost and limits.** With libhdf5 loaded, one read of each writable file after a step, and two writes of 48 bytes for such a file. A file with a user block
keeps its flags.

**Tests.** `test_job_resumes_with_an_hdf5_file_of_the_latest_format` and
`test_hdf5_file_of_the_latest_format_is_readable_before_the_first_step_after_a_move`.
