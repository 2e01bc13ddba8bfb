# L243: A second stream on a task's output was not flushed

State: fixed

**Found by** an independent tester (a model). After a completed freeze and a power cut, `floe logs` lacked the lines that a task had written to
/dev/stdout, or through a Python `Tee` whose `flush` does nothing.

**Cause.** Only the standard streams and the streams of regular files were flushed, and a task's output is a pipe.

**Fix.** C, C++ and Python streams are also flushed if they have the inode of stdout or stderr, as are `sys.__stdout__` and `sys.__stderr__`.

**Cost and limits.** Every Python task searches its objects once. Such streams are not flushed before a collective, and a compressed one not at all.
Fortran units were not changed, so only those with a nonnegative number are reached.

**Tests.** `test_second_stream_on_stdout_is_flushed` and `test_second_python_stream_on_stdout_is_flushed`.
