# H245: The flush after a step breaks a Fortran unit that reads a pipe

State: fixed

**Found by** an independent tester (a model). From the second step on, each READ of an unformatted stream from a pipe failed with ESPIPE.

**Cause.** libgfortran's flush of all units also flushes input units, which discards their read-ahead and seeks.

**Fix.** libfloe already flushes the unit of each regular file that is open for writing. It now flushes all units only where that can miss one.

**Limit.** That is the case if a unit's file has several descriptors, or if libgfortran's INQUIRE cannot be reached. Such a task still
cannot read an unformatted pipe across steps.

**Test.** `test_flush_leaves_a_fortran_unit_that_reads_a_pipe_alone`.
