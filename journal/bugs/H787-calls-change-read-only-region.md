# H787: `read` into a read-only region raised SIGSEGV, and its client could delete the region

State: fixed

**Found by** an independent tester (a model).

**Cause.** A system call with an output in a region goes through a bounce buffer, which libfloe copied with plain stores after the kernel had consumed
the input. `floe_delete_region` did not ask `RegionProtection`.

**Fix.** Each such call first checks a bitmap of the read-only chunks, and fails with EFAULT. The deletion is `FLOE_INVALID_ARGUMENT`.

**Rejected.** `RegionProtection`'s map, whose mutex a signal handler may not take. `MADV_POPULATE_WRITE` as a probe, which would also see the program's own
`mprotect`, but takes ownership of pages and waits in the kernel, where the lease's signal does not reach. So after its own `mprotect`, a program still gets SIGSEGV.

**Tests.** `tests/bindings/test_read_only_regions.py`.
