# K16: A thread that blocked signal 33 read stale pages

State: partly fixed

**Found by** an independent tester (a model). After a stop that outlasted the lease, it loaded an overwritten value.

**Cause.** The lease fence is a signal handler.

**Fix.** libfloe removes the signal from the masks that `syscall` passes, and unblocks it in the thread that connects. If code that opens a
region has an inline `rt_sigprocmask`, a seccomp filter traps that code's calls too. libfloe then keeps SIGSYS out of
the masks of signal handlers, in which a trapped call would be fatal.

**Rejected.** Trapping every library's calls: the runtimes of Go and the sanitizers make them with SIGSYS blocked, which is fatal. Such
code is part of [K15](K15-unmediated-writes.md).

**Young threads.** The spare timers cover only 64 threads that are under 100 ms old. libfloe now redirects the imports of `pthread_create`, so that a thread
creates its timer before its function runs (`test_a_thread_has_its_lease_timer_before_its_function_runs`).

**Remains.** Threads from a raw `clone`, or from a library that was loaded after the last `floe_open_region`, still share the spare timers.

**Tests.** `test_a_thread_that_blocks_every_signal_reads_no_stale_page` and `test_an_invalid_call_is_refused`.
