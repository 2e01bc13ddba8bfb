# K35: An inline `MADV_REMOVE` destroys a page

State: open

**Found by** an independent tester (a model). The page's contents were lost.

**Cause.** libfloe refuses that call only through the C library.

**Proposed fix.** Refuse it in the seccomp filter. Not tried yet.

**Test.** `test_an_invalid_call_is_refused`, an expected failure.
