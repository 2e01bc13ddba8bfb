# L210: One disk without a free inode defeated every freeze

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** Another program took every inode of one disk of two or three, and the flush needed a new segment file there. The
  freeze ran to its deadline beside empty disks, and the power-on lacked acknowledged writes.
- **Cause:** A freeze goes without a disk only once it reports that it has no room for the flush (W22). That report came from the
  free blocks alone, and not from a write that had failed with ENOSPC or EDQUOT.
- **Fix:** A disk that refuses a batch for lack of space, although it has the blocks for it, counts as full for 3 s.
- **Cost:** That of W22. An exhausted user or group quota takes the same path, but was not tested. It shows only at a write, so
  the status can be `PROTECTED` until then.
- **Test:** `test_freeze_completes_without_a_disk_that_has_no_free_inode` in `tests/test_shared_resources.py`.
