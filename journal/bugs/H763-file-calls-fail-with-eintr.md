# H763: `mkdir` and other calls failed with EINTR in libfloe's process

State: fixed

**Found by** an independent tester (a model). A Python timer failed a job's `os.mkdir`.

**Cause.** libfloe repeated fewer calls than the filter observes, and did not redirect the functions that make them.

**Fix.** Both use the list in ipc/file_calls.h, and libfloe redirects 20 more functions. It does not redirect the obsolete `utime` and `utimes`, nor `fchmodat`.

**Tests.** `test_signal_handler_fails_no_change_of_a_directory_or_of_attributes`.
