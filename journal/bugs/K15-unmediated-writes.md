# K15: Inline vectored calls, devices and other processes bypass the page protocol

State: partly fixed

**Found by** an independent tester (a model). An inline `readv` of a direct-I/O file missed a freeze, and another node read stale
bytes.

**Cause.** The kernel pins the page, and writes to it after the node has given it up.

**Fix.** The seccomp filter traps `readv`, `preadv` and `preadv2`, the vectored calls that can write to pinned frames. It does so only in
code that is found to have such an inline call, in any loaded library. Trapping all code killed a tester's static child process, which
inherited the filter and had its parent's addresses.

**Computed numbers.** Any bytes in code that opens a region that look like a system call instruction now count as such a call. A false match costs `no_new_privs`, which
disables setuid programs in the client's children. That is reported by those programs, whereas a missed call loses a page silently.

**Rejected, by reading.** Syscall User Dispatch needs no `no_new_privs`, but cannot select by call number. Every inline `futex` of an OpenMP runtime would take a signal, and
Go and the sanitizers, which make calls with SIGSYS blocked, would be killed.

**Devices.** libfloe refuses region pointers in `ibv_reg_mr`, `cudaHostRegister` and their relatives, where they are imported from a shared library.

**No fix is possible** for a call that no search can find: one in generated code or in a library that is loaded later, or one with a computed number in another
library of a process without `no_new_privs`. A filter cannot be removed and survives `exec`, so one for all addresses kills the programs that the client starts. Most
large libraries have bytes that look like a call, so setting `no_new_privs` for those would disable setuid programs below nearly every client. Tasks have it anyway.

**No fix is possible** for other devices or another process. A pin outlives the page table entry, which is all that a node controls. No
userfaultfd event reports it, and no interface says which frames are pinned, so Floe can neither refuse nor detect the write.

**Tests.** `test_an_inline_vectored_read_is_mediated`, `test_an_inline_call_with_a_computed_number_is_trapped` and
`test_a_region_cannot_be_registered_with_a_device`, whose library is a stand-in. `test_an_inline_call_in_another_library_is_refused` is expected to fail for a computed number.
