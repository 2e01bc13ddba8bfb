# H245: The flush after a step breaks a Fortran unit that reads a pipe

State: open

**Found by** an independent tester (a model). From the second step on, each READ of an unformatted stream from a pipe failed with ESPIPE.

**Cause.** libgfortran's flush of all units also flushes input units, which discards their read-ahead and seeks.

**Tried and reverted** (a279dff). Flushing only the units of regular files fixed the read. But libgfortran also buffers an unformatted unit
that writes to a pipe, and a freeze then lost 42 of 46 lines that a task had written to /dev/stdout. That is worse than a failed READ.

**Test.** `test_flush_leaves_a_fortran_unit_that_reads_a_pipe_alone`, an expected failure.
