# L377: Disks on an overlay in RAM counted as durable

State: fixed

- **Found by** an independent tester (a model). The tmpfs below the overlay was not in the mount table, as after a network boot.
- **Cause.** Only the mount table's types and device names were checked.
- **Fix.** `linux/disk/backing_store` follows overlays, partitions, loop devices and stacked devices through sysfs. On an overlay it syncs a page and asks the kernel to
  drop it: a page that stays has no other copy. An unlisted upper file system on a block device is found by its size. A loop device whose image is deleted or on no visible disk counts as memory.
- **Pools.** Every device of a Btrfs counts, from sysfs. The data and log devices of a ZFS pool come from `zpool status`, which ran only as a stand-in.
- **No fix is possible** where the machine's owner hides the layer: a virtual disk in its host's RAM answers a flush as a real disk does, and a
  container without `zpool` cannot list its pool. Counting every such disk as volatile would leave no virtual machine protected.
- **Tests.** tests/test_disk_layers.py, and `BackingStoreTest`.
