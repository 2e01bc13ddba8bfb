# W1064: A freeze or a move adds a line break to Fortran's non-advancing output

State: open

**Found by** a model that ran an independent tester's writers through a pause. Steps wrote one line with `advance='no'`. The file had a line break where the process was replaced, and was not named. No byte was lost.

**Cause.** libgfortran ends the open record when the exit closes the unit.

**Rejected.** The node could skip that write, but cannot tell it from the last byte of a record that the exit flushes.

**Test.** `test_new_process_continues_the_line_of_nonadvancing_output` is an expected failure.
