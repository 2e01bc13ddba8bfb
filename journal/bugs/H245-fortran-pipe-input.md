# H245: The flush after a step breaks a Fortran unit that reads a pipe

State: partly fixed

**Found by** an independent tester (a model). From the second step on, each READ of an unformatted stream from a pipe failed with ESPIPE.

**Cause.** libgfortran's flush of all units also flushes input units, which discards their read-ahead and seeks.

**Fix.** While the process has a pipe open for reading, libfloe flushes the output units one by one. It finds them through their files and by their
numbers up to 1,024, and checks with `fnum` that each writable descriptor of those files has its unit. If one may be missing, it flushes all
units as before: a failed READ is better than lost output.

**What failed.** Flushing only the units of regular files lost 42 of 46 lines that an unformatted unit had written to /dev/stdout.

**Cost.** Such a task makes up to 1,024 inquiries after a step if two units share a file.

**Open.** A numbered unit that opens a named pipe without `action='read'` is still flushed. Its descriptor is open for both directions, and no inquiry tells a
reader from a writer, whose output would otherwise be lost. `test_flush_leaves_a_numbered_fortran_unit_of_a_named_pipe_alone` is an expected failure.

**Regression.** An independent tester (a model) found that the search also flushed a `NEWUNIT=` unit that read such a pipe. Those units are flushed only if
they belong to a regular file, stdout or stderr.

**Tests.** `test_flush_leaves_a_fortran_unit_that_reads_a_pipe_alone` and `test_fortran_stream_unit_of_stdout_is_flushed_beside_an_input_unit`.
