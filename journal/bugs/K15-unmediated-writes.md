# K15: Inline vectored calls, devices and other processes bypass the page protocol

State: partly fixed

**Found by** an independent tester (a model). An inline `readv` of a direct-I/O file missed a freeze, and another node read stale
bytes.

**Cause.** The kernel pins the page, and writes to it after the node has given it up.

**Fix.** The seccomp filter traps `readv`, `preadv` and `preadv2`, the vectored calls that can write to pinned frames. It does so only in
code that opens a region and is found to have such an inline call. Trapping all code killed a tester's static child process, which
inherited the filter and had its parent's addresses.

**Open.** Inline calls that libfloe does not find are not trapped if they are vectored, or if the process is unprivileged.

Treating the bytes of any system call instruction as such a call was examined. floe-ocean, bash and python3 have no such instruction, but
those bytes occur in them 1, 3 and 8 times. Nearly every client would get `no_new_privs`, which disables setuid programs in its children.
Trapping every vectored read of a privileged client would kill one that makes it on private memory with SIGSYS blocked.

**No fix is possible** for a device or another process. A pin outlives the page table entry, which is all that a node controls. No
userfaultfd event reports it, and no interface says which frames are pinned, so Floe can neither refuse nor detect the write.

**Tests.** `test_an_inline_vectored_read_is_mediated`, and the expected failure `test_an_inline_call_with_a_computed_number_is_refused`.
