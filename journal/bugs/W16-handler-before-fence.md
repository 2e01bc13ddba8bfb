# W16: A program's signal handler read a stale page before the lease fence ran

State: fixed

An independent tester (a model) found it. A client was stopped while its node was dropped. Its SIGALRM handler then loaded
an overwritten value.

**Cause.** The fence's handler had an empty mask, so the kernel stacked the frames of other pending signals on top of its frame.

**Fix.** The handler blocks every signal. A task is suspended inside that handler, so its own handlers do not run meanwhile either.

**Cost.** A task without a lease handles SIGTERM only after the renewal.

**Test.** `test_signal_handler_reads_no_stale_page_after_a_stop` in `tests/bindings/test_faulty_clients.py`.

**Tasks.** Tried on real processes, and not seen. Eight stopped tasks got SIGUSR1 and SIGCONT after their stopped node's lease had ended,
and no handler ran.
