# W241: A Python task skipped a step if a signal handler raised

State: fixed

**Found by** an independent tester (a model). A task got SIGINT while it waited for another. The job ended as done, without one of its steps.

**Cause.** Python runs a pending handler at the entry of the next callback, before any `try`. ctypes prints the exception and leaves the
return value unset, and 0 is `FLOE_STEP_NEXT`. `list_regions` omitted a region in the same way.

**Fix.** The step runs through `floe_call_step_procedure`, and fails unless it stores its result. `list_regions` raises if a call of its
visitor added no region. A cut callback can still be skipped like this, as its contract permits.

**Cost.** One more function in the C API. A SIGTERM handler that raises fails the job at a shutdown, as it does inside a step.

**Tests.** tests/bindings/test_python_signals.py.
