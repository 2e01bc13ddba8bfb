# L91: A node started on an old copy under its unmounted disk

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** `floe up` restored the cut from before the disks were moved, and deleted `disk_mount`.
- **Cause:** Any seal made the node ignore the recorded mount point.
- **Fix:** A seal counts only if the disk directory lies outside that mount point.
- **Test:** `test_node_does_not_start_on_an_old_copy_under_its_mount_point` in tests/test_command_files.py.
