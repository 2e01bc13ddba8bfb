# K15: Inline vectored calls, devices and other processes bypass the page protocol

State: open

**Found by** an independent tester (a model). An inline `readv` of a direct-I/O file missed a freeze, and another node read stale
bytes.

**Cause.** The kernel pins the page, and writes to it after the node has given it up.

**Proposed fix.** Trap vectored calls in the seccomp filter. Not tried yet. A device's write cannot be intercepted.

**Test.** `test_an_inline_vectored_read_is_mediated`, an expected failure.
