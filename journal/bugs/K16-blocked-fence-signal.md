# K16: A thread that blocked signal 33 read stale pages

State: fixed

**Found by** an independent tester (a model). After a stop that outlasted the lease, it loaded an overwritten value.

**Cause.** The lease fence is a signal handler.

**Fix.** libfloe removes the signal from the masks that `syscall` passes, and unblocks it in the thread that connects. If loaded
code has an inline `rt_sigprocmask`, a seccomp filter traps that code's calls too. libfloe then keeps SIGSYS out of
the masks of signal handlers, in which a trapped call would be fatal.

**Rejected.** Trapping every library's calls: the runtimes of Go and the sanitizers make them with SIGSYS blocked, which is fatal. Such
code is part of [K15](K15-unmediated-writes.md).

**Young threads.** The spare timers cover only 64 threads that are under 100 ms old. Redirecting the imports of `pthread_create` missed `dlsym`, `thrd_create` and
libraries that were loaded later. libfloe now replaces `__ctype_init`, which glibc calls in every new thread before its function, and creates the timer there.
`clone` waits while 32 of its threads have no timer, and a trapped inline call that would start a thread fails with EPERM.

**Remains.** Only `clone` in code that libfloe has not searched, which is [K15](K15-unmediated-writes.md).

**Tests.** `test_a_thread_that_blocks_every_signal_reads_no_stale_page`, `test_a_thread_has_its_lease_timer_before_its_function_runs` and `test_an_invalid_call_is_refused`.
