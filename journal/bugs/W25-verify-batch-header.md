# W25: `verify` missed a damaged batch header

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** It reported a redundancy of 2, and two lost disks then lost the cut.
- **Cause:** It found fragments through the index in memory, whereas a start needs the headers or an index file.
- **Fix:** `verify` and the scrub also read each fragment's batch header, and the index file if that is damaged. A fragment that
  neither lists is rebuilt. Seals are not verified; every cut rewrites them.
- **Cost:** One more small read for each verified fragment.
- **Test:** `VerificationFindsAndRepairsACorruptBatchHeader` in `sim/failed_disk_test.cc`.
