# H392: The flush after a step initialized HDF5

State: fixed

**Found by** an independent tester (a model). A program that linked libhdf5 without calling it died under floating-point traps.

**Cause.** The flush made the first call of that library, which raises an invalid operation in release 1.14.3.

**Fix.** libfloe never calls libhdf5 ([closing and undoing files](../closing-and-undoing-files.md)).

**Test.** `test_library_that_the_program_does_not_call_is_not_initialized`.
