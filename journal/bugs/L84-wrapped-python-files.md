# L84: Wrapped Python files were never flushed

State: partly fixed

Found by an independent tester (a model). A `gzip` file, a subclass of `TextIOWrapper`, and a wrapper that a later step
put on an open file had no records after a completed freeze.

**Cause.** The search skipped compressed text and subclasses, and ran only when the descriptors changed.

**Fix.** It includes subclasses. It also runs when the reference count of a known binary file has changed, as it does
when a wrapper is put on it.

**Cost and limits.** Compressed files stay open as a bug. Flushing each `GzipFile` was tried and reverted, after an
independent tester (a model) showed that it failed jobs whose threads write such files. It also did not help: the member
has no trailer after a power cut, so the restored job's next member makes the file unreadable. The program must close
the file in each step.

**Test.** `test_hidden_python_file_is_flushed`, and the expected failure
`test_open_compressed_file_is_readable_after_a_power_cut`, in tests/bindings/test_file_buffers.py.
