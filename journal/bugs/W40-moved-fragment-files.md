# W40: A disk directory that was emptied by `mv` counted as intact

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** `freeze`, `status` and `verify` reported a redundancy of 2, and one lost disk lost everything.
- **Cause:** The node checked only the link count of its open files.
- **Fix:** It checks that each name still leads to the open inode. This covers the 64 most recently used segments, and not the
  seal.
- **Cost:** One `fstatat` for each of them in every heartbeat.
- **Test:** `test_moved_fragment_files_count_as_lost_until_they_are_back` in `tests/test_failed_disks.py`.
