# H969: After a wait for a lock in a region, the next blocking call can fail with EINTR

State: open

**Found by** an independent tester (a model): about 45 of 20,000 `poll` calls between two semaphore waits, on an overloaded machine.
[The journal](../system-calls.md) had it as rare, and the manual did not have it.

**Cause.** `wake_futex_waiters` sees a thread in its wait, and then signals it. By then the wait may have ended, and libfloe repeats only the calls that it makes itself.

**A fix** would repeat any interrupted call when no signal of the program is pending, with its remaining timeout. None has been tried.

**Test.** `test_call_after_a_wait_is_not_interrupted`, an expected failure that depends on the race.
