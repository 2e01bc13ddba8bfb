# L343: A cut omitted what an unformatted Fortran unit wrote to /dev/stdout

State: fixed

**Found by** a developer (a model). With a unit from `NEWUNIT=`, or a static libgfortran, `floe logs` lacked the lines before a completed freeze.

**Cause.** Only libgfortran's flush of all units reached a unit of a pipe. It omits negative units, and a static program seldom contains it.

**Fix.** If stdout or stderr has a further descriptor, libfloe searches the units by their numbers, as it does for a regular file with several.

**Cost.** About 1,000 inquiries after each step of such a task.

**Test.** `test_fortran_stream_unit_of_stdout_is_flushed_beside_an_input_unit`.
