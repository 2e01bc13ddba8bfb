# K16: A thread that blocks signal 33 reads stale pages

State: open

**Found by** an independent tester (a model). After a stop that outlasted the lease, it loaded an overwritten value.

**Cause.** The lease fence is a signal handler.

**Proposed fix.** Keep the signal unblocked by trapping `rt_sigprocmask`. Not tried yet.

**Test.** `test_a_thread_that_blocks_every_signal_reads_no_stale_page`, an expected failure.
