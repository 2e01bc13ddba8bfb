# H44: `disk_mount` was empty after a power cut

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The node then ran on the bare mount point.
- **Cause:** The file was not synced.
- **Fix:** It and its directory are synced before the node opens its disk. An invitation and its id are synced too.
- **Test:** `test_node_syncs_the_record_of_its_mount_point` in tests/test_command_files.py.
