# L30: An io_uring read from a FUSE file missed the freeze

State: fixed

An independent tester (a model) found it. The server used `direct_io`. The reader saw the file's bytes, but other nodes and
the completed freeze had zeros.

**Cause.** libfloe took `O_DIRECT` for the only sign that the kernel pins frames and fills them later.

**Fix.** An io_uring or Linux AIO read into a region is allowed only from descriptors that are known to be copied (`file_kinds.cc`).

**Cost.** Reads from FUSE, SMB, Ceph, Lustre and unknown file systems fail with EFAULT even where they are cached. A submission takes a
`statx` and an `fstatfs` for each descriptor.

**Test.** `test_asynchronous_read_from_fuse_is_refused` in `tests/bindings/test_system_calls.py`.
