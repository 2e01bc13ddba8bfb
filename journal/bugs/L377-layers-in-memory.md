# L377: Disks on an overlay in RAM counted as durable

State: fixed

- **Found by** an independent tester (a model). The tmpfs below the overlay was not in the mount table, as after a network boot.
- **Cause.** Only the mount table's types and device names were checked.
- **Fix.** `linux/disk/backing_store` follows overlays, partitions, loop devices and stacked devices through sysfs. On an overlay it syncs a page and asks the kernel to
  drop it: a page that stays has no other copy. An unlisted upper file system on a block device is found by its size. A loop device whose image is deleted or on no visible disk counts as memory.
- **Not seen.** A ZFS pool or a later Btrfs device in RAM, and a virtual disk in its host's RAM.
- **Tests.** tests/test_disk_layers.py, and `BackingStoreTest`.
