# K15: Inline vectored calls, devices and other processes bypass the page protocol

State: partly fixed

**Found by** an independent tester (a model). An inline `readv` of a direct-I/O file missed a freeze, and another node read stale
bytes.

**Cause.** The kernel pins the page, and writes to it after the node has given it up.

**Fix.** The seccomp filter traps `readv`, `preadv` and `preadv2`, the vectored calls that can write to pinned frames. An unprivileged
process gets the filter if code that opens a region has such an inline call.

**Open.** An unprivileged process whose inline calls libfloe does not find has no filter: see [K35](K35-inline-madvise.md).

**No fix is possible** for a device or another process. A pin outlives the page table entry, which is all that a node controls. No
userfaultfd event reports it, and no interface says which frames are pinned, so Floe can neither refuse nor detect the write.

**Tests.** `test_an_inline_vectored_read_is_mediated`, and the expected failure `test_an_inline_call_with_a_computed_number_is_refused`.
