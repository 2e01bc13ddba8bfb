# H245: The flush after a step breaks a Fortran unit that reads a pipe

State: fixed

**Found by** an independent tester (a model). From the second step on, each READ of an unformatted stream from a pipe failed with ESPIPE.

**Cause.** libgfortran's flush of all units also flushes input units, which discards their read-ahead and seeks.

**Fix.** While the process has a pipe open for reading, libfloe flushes the output units one by one. It finds them through their files and by their
numbers up to 1,024, and checks with `fnum` that each writable descriptor of those files has its unit. If one may be missing, it flushes all
units as before: a failed READ is better than lost output.

**What failed.** Flushing only the units of regular files lost 42 of 46 lines that an unformatted unit had written to /dev/stdout.

**Cost.** Such a task makes up to 1,024 inquiries after a step if two units share a file.

**Final fix.** A numbered unit of a named pipe was still flushed. libfloe no longer flushes any unit ([closing and undoing files](../closing-and-undoing-files.md)).

**Tests.** `test_flush_leaves_a_fortran_unit_that_reads_a_pipe_alone` and `test_flush_leaves_a_numbered_fortran_unit_of_a_named_pipe_alone`.
