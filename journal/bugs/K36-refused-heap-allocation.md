# K36: A node aborts if the kernel refuses it memory

State: fixed

**Found by** a developer (a model), for `vm.overcommit_memory=2` set while a node runs. A lowered `RLIMIT_DATA` shows the same.

**Cause.** A failed `new`, a failed mapping of buffers, or a thread with no stack ended the process, and its dirty pages with it.

**Fix.** Each of them sleeps and retries, as the allocation of a frame does, so the node counts as paused. If 256 MiB can be mapped and
the failure still repeats, its size is absurd, and the node aborts.

The creation of zstd's contexts waits too. Asio uses `new`. zstd's other allocations only
make it store a unit uncompressed.

**Tried.** `CRYPTO_set_mem_functions` refuses an allocator that waits, because cpp-httplib initializes OpenSSL before `main`. A call from
`.preinit_array` would come early enough, but would apply to every command, and run before the libraries' constructors.

**Second fix.** Allocations inside OpenSSL, glibc and libsystemd were not covered. `floe` now defines `malloc`, `calloc` and `realloc`, which forward to the next
allocator and, in a node, repeat a call that fails. Sanitized builds omit them.

**Tests.** `AllocationsWaitForMemory` in src/base/memory_shortage_test.cc. It does not fail zstd's own allocation.
`test_node_outlasts_a_refusal_of_heap_memory` in
tests/test_kernel_refusals.py failed before the fix of `new`. It does not control which allocation fails first.
