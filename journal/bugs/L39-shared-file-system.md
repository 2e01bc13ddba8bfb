# L39: A file system was counted once for each node

State: partly fixed

Found by an independent tester (a model). Twelve local nodes admitted a region as large as their one file system, and its
freeze failed under `PROTECTED`.

**Cause.** Each node reported all the free space, and the leader added the reports.

**Fix.** Nodes report an id of their file system, from the kernel's boot id and the device number. The leader tells each how
many holders share it, and the node divides the free space. A `disk_size` counts only if the file system has room for it.
Btrfs subvolumes and ZFS datasets have a device number each, so their id comes from the mount table: the Btrfs device, or the ZFS pool.
A second tester showed the same for containers, so the overlay mounts of one kernel that report the same size share an id too.

**Cost.** Regions that could never be written are refused. ZFS datasets with a quota each count as one of them, and so do overlays on
different file systems of exactly one size.

**Sparse images.** sysfs names the image of a loop device, so the free space below it limits the disk as a quota does.

**Thin pools.** Only root can read the free space of a thin LVM or Stratis pool, or that below an image in another mount namespace. The pool's size
limits the disk, and the status is `UNPROTECTED` until `disk_size` says how much the pool can provide. Writing a reserve in advance was rejected: after a snapshot
of the volume, or on a pool that deduplicates, overwriting it needs new blocks. The LVM case ran only on a copy of its sysfs entries.

**What cannot be fixed.** Nothing tells a guest that its virtual volume is thin, and other volumes can empty any pool at any time.
The writes then fail or hang, and Floe reports a failed disk.

**Tests.** `test_nodes_divide_the_free_space_of_their_file_system` in `tests/test_shared_resources.py`, and `NamesThePoolThatMountsShare`
in `src/linux/disk/mount_table_test.cc`. ZFS was not tried on a real pool.
`test_region_that_exceeds_the_pool_of_a_thin_volume_is_refused` in `tests/test_disk_space_limits.py` has a sparse image, and
`test_region_that_exceeds_the_pool_of_a_virtual_volume_is_refused` a hidden one. Images that share one file system each count all its space.
