# L39: A file system was counted once for each node

State: partly fixed

Found by an independent tester (a model). Twelve local nodes admitted a region as large as their one file system, and its
freeze failed under `PROTECTED`.

**Cause.** Each node reported all the free space, and the leader added the reports.

**Fix.** Nodes report an id of their file system, from the kernel's boot id and the device number. The leader tells each how
many holders share it, and the node divides the free space. A `disk_size` counts only if the file system has room for it.
Btrfs subvolumes, ZFS datasets and thin volumes of one pool have different device numbers, and still need `disk_size`.

**Cost.** Regions that could never be written are refused.

**Test.** `test_nodes_divide_the_free_space_of_their_file_system` in `tests/test_shared_resources.py`.
