# L751: A cached size let a move or a restore erase a file on NFS

State: fixed

**Found by** an independent tester (a model). It used a FUSE client with NFS's cache rules. Real NFS is untested.

**Cause.** The observer read sizes with `AT_STATX_DONT_SYNC`, and took a file that another client had extended for empty.

**Fix.** It forces the server's attributes for every call but a write through a descriptor, and revalidates the directory before it believes an absence. Each such call costs a round trip to the server.

**Tests.** tests/bindings/test_stale_sizes.py.
