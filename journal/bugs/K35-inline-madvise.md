# K35: An inline `MADV_REMOVE` destroyed a page

State: fixed

**Found by** an independent tester (a model). The page's contents were lost.

**Cause.** libfloe refuses that call only through the C library.

**Fix.** The seccomp filter also traps `madvise`, `mremap` and `remap_file_pages` at an address in the space. Without privilege the filter needs
`no_new_privs`, which libfloe sets if it finds such an inline `madvise` in code that opens a region.

**Rejected.** Setting it for every client would disable setuid programs, such as `sendmail`, in their children. The kernel refuses
`MADV_REMOVE` on a locked mapping, but locking the space needs an unlimited `ulimit -l`.

**Cost and limits.** The search is for bytes, so it can also match in a large program that makes no such call. Code that it does not
find is part of [K15](K15-unmediated-writes.md).

**Test.** `test_an_invalid_call_is_refused`, with and without privilege.
