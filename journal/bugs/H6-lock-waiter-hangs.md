# H6: sem_wait hung after setuid, or when its node died

State: fixed

An independent tester (a model) found it. The waiter missed a post of another node, or never got SIGBUS.

**Cause.** The watchdog finds waiters in `/proc/self/task/*/syscall`, which a process that is not dumpable cannot read. It also exited at
the node's death without waking them.

**Fix.** Where it cannot read that file, also after a later `setuid`, libfloe traps glibc's waits, which then time out by themselves.
After it has revoked access, the watchdog wakes the waiters until none is left.

**Cost.** Such a process gets `no_new_privs` if an object that opens regions also imports a function that waits for a lock. One that
reaches those functions only by `dlsym` is not detected.

**Tests.** `test_process_that_changed_its_user_is_woken_by_another_node` and the next in `tests/bindings/test_lock_waits.py`.
