# H7: An unprivileged lock call died with signals blocked, or on a small signal stack

State: fixed

An independent tester (a model) found it. The process died of SIGSYS or SIGSEGV.

**Cause.** Every futex call on a region raised SIGSYS, which only the thread that connected unblocked. The handler waited on the alternate
signal stack, where other handlers nested.

**Fix.** SIGSYS is kept out of masks from the time that libfloe loads, and is unblocked in every older thread. The filter makes a wake
return 0 with no signal, so `sem_post` works under any mask. The handler uses the alternate stack only in Go programs.

**Cost.** A trapped waiter notices a post of its own node by polling too, after 64 us to 2 ms. A wait inside a handler whose mask has
SIGSYS still dies; POSIX does not allow that call there.

**Tests.** `test_thread_that_blocks_signals_is_woken_by_another_node` and `test_wait_within_one_process` in
`tests/bindings/test_lock_waits.py`.
