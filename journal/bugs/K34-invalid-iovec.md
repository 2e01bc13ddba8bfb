# K34: An invalid `iovec` kills the program

State: open

**Found by** an independent tester (a model). `readv` raised SIGSEGV instead of failing with EFAULT.

**Cause.** libfloe reads the vector in order to find region addresses.

**Proposed fix.** Read it through a call that can fail. Not tried yet.

**Test.** `test_an_invalid_call_is_refused`, an expected failure.
