# K15: Inline vectored calls, devices and other processes bypass the page protocol

State: partly fixed

**Found by** an independent tester (a model). An inline `readv` of a direct-I/O file missed a freeze, and another node read stale
bytes.

**Cause.** The kernel pins the page, and writes to it after the node has given it up.

**Fix.** The seccomp filter traps `readv`, `preadv` and `preadv2`, the vectored calls that can write to pinned frames. It does so only in
code that opens a region and is found to have such an inline call. Trapping all code killed a tester's static child process, which
inherited the filter and had its parent's addresses.

**Computed numbers.** Any bytes in such code that look like a system call instruction now count as such a call. A false match costs `no_new_privs`, which
disables setuid programs in the client's children. That is reported by those programs, whereas a missed call loses a page silently.

**Rejected, by reading.** Syscall User Dispatch needs no `no_new_privs`, but cannot select by call number. Every inline `futex` of an OpenMP runtime would take a signal, and
Go and the sanitizers, which make calls with SIGSYS blocked, would be killed.

**Devices.** libfloe refuses region pointers in `ibv_reg_mr`, `cudaHostRegister` and their relatives, where they are imported from a shared library.

**Open.** Inline calls in a library that opens no region, or in generated code, are not trapped in an unprivileged process, and vectored ones in none.

**No fix is possible** for other devices or another process. A pin outlives the page table entry, which is all that a node controls. No
userfaultfd event reports it, and no interface says which frames are pinned, so Floe can neither refuse nor detect the write.

**Tests.** `test_an_inline_vectored_read_is_mediated`, `test_an_inline_call_with_a_computed_number_is_trapped` and
`test_a_region_cannot_be_registered_with_a_device`, whose library is a stand-in. `test_an_inline_call_in_another_library_is_refused` is expected to fail.
