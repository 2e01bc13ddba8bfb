# W17: After a sem_wait, recv returned 0 on an open socket

State: fixed

An independent tester (a model) found it. It happened 94 times in 40,460 messages, on a socket with `SO_RCVTIMEO`.

**Cause.** The signal that ends a futex wait turned EINTR into 0 at the wait's return address, which all of libfloe's calls share. A late
signal hit the next call.

**Fix.** A wait that libfloe makes has a timeout of at most 2 ms, and gets no signal. For glibc's inline waits the handler also checks the
call's arguments. A redirected call that a late signal interrupts is repeated, unless a signal of the program is pending.

**Rejected.** `FUTEX_WAIT` with a timeout fails with EINTR even after a handler with `SA_RESTART`, so `sem_wait` would too. `futex_waitv`
restarts.

**Test.** The case `receive_after_each_wait` of `tests/bindings/test_lock_waits.py`.
