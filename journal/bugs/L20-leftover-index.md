# L20: A backup that was copied over the disk directories could not be restored

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** `cp -a` of a frozen cluster's disks over their later state left fragments missing.
- **Cause:** The index of a segment that was closed after the backup remained, and listed only the fragments that were live then.
- **Fix:** An index lists every fragment that was appended, and says so in `is_complete`. The batch headers are read too unless it has that flag and ends where the segment does. Comparing sizes alone is not enough: a segment can be closed with no further append.
- **Cost:** The first start after the upgrade reads the batch headers of every segment.
- **Test:** `IndexHidesNoFragmentThatWasDeletedWhileItsSegmentWasOpen` and `IndexOfAShorterSegmentHidesNoFragment` in src/store/fragment_storage_test.cc.
