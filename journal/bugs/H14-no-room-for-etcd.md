# H14: Floe filled the space that etcd needs at a power-on

State: partly fixed

Found by an independent tester (a model). After a completed freeze on small or pinned-full disks, no leader formed.

**Cause.** The store counted all free bytes, including those of etcd's trimmed log.

**Fix.** The capacity omits 128 MiB for each etcd member that the file system may host. A formation still does not avoid a
controller whose file system another program has filled, or that has under 160 MiB.

**Cost.** 128 MiB of each file system.

**Test.** `test_pinned_cuts_leave_room_for_etcd` in `tests/test_shared_resources.py`.
