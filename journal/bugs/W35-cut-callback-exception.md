# W35: A cut callback's exception was ignored at a move

State: fixed

Found by an independent tester (a model). The Python job ended as `done`. The C++ binding had the same mistake.

**Cause.** The bindings deferred the exception to the process's next step, which a moved task never runs, and the node
ignores the exit status of such a process.

**Fix.** The bindings call `floe_fail_cut_callback`. The node then fails the job when it retires the process. It does
not fail it at once, so that a cut still holds the job at its boundary.

**Cost and limits.** One more function in the C API.

**Test.** `test_exception_of_a_cut_callback_fails_a_job_that_moves` in tests/bindings/test_step_boundaries.py.
