# L753: On NFS, a cached absence hid undo logs or files from a rollback

State: fixed

**Found by** an independent tester (a model). Records repeated, or a file of the cut was deleted.

**Cause.** `ENOENT` was believed although the client may have cached it.

**Fix.** `open_directory_entry`, the listing of the logs and the observer revalidate the parent directory first.

**Cost.** One request to the server for each path that is logged or rolled back.

**Test.** `test_each_rollback_deletes_a_new_file_of_another_nfs_client` and the next one in tests/bindings/test_undo_log_faults.py. No real NFS has run.
