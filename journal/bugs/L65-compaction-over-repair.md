# L65: Compaction overwrote a repaired fragment with its corrupt copy

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** After a repair during a sweep the redundancy was 2, but two lost disks lost the cut.
- **Cause:** The copy of the corrupt blocks was queued behind the repair, and the later append wins.
- **Fix:** Compaction skips a fragment whose append is pending. Ignoring the copy only in the index would not do, since a restart
  also prefers the later one.
- **Cost:** None measured.
- **Test:** `CompactionNeverReplacesARepairedFragment` in `src/store/fragment_storage_test.cc`.
