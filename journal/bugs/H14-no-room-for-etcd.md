# H14: Floe filled the space that etcd needs at a power-on

State: fixed

Found by an independent tester (a model). After a completed freeze on small or pinned-full disks, no leader formed.

**Cause.** The store counted all free bytes, including those of etcd's trimmed log.

**Fix.** The capacity omits 128 MiB for each etcd member that the file system may host. Another program can still fill it. A node
whose member has exited during a formation reports that, and the next attempt leaves such nodes out if they would be a majority of
the controllers. If no node has room for etcd, the power-on waits until one has.

**Cost.** 128 MiB of each file system. The attempt that finds the full file systems takes 20 s.

**Tests.** `test_pinned_cuts_leave_room_for_etcd` in `tests/test_shared_resources.py`, and `PowerOnAvoidsNodesWhoseEtcdExits` in
`sim/controller_disk_test.cc`.
