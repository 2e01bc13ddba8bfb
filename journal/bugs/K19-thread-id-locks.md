# K19: A lock that records a thread id could have two owners

State: fixed

**Found by** an independent tester (a model). Two processes with the same thread id both took one recursive mutex.

**Cause.** Thread ids are unique on one machine only.

**Fix.** libfloe rebinds the imported lock functions of each object that opens a region or creates a process-shared lock. For a lock in
the space, it records the owner's boot and PID namespace in an unused field. It takes a shared recursive or error-checking mutex itself, and
repeats a read-write lock's false EDEADLK. It drops priority inheritance, for which the kernel looks the id up. It cannot replace the
kernel's part in a robust mutex, so it refuses one that is also recursive or error-checking, with ENOTSUP.

**Rejected.** Refusing all these locks would break programs that use them on one machine.

**Cost and limits.** Those objects' lock calls take one more comparison. A wait for a condition variable with such a mutex ends spuriously
every 2 ms, which took a test of hand-offs on one node from 0.3 s to 15.8 s.
A plain robust mutex is accepted, although the kernel can release it when a waiter with its owner's id is killed.

**Tests.** `test_lock_excludes_a_thread_with_the_same_id` and `test_a_recursive_mutex_excludes_a_thread_with_the_same_id`.
