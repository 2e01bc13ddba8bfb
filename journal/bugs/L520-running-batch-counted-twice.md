# L520: A freeze failed on disks that had room for it

State: fixed

- **Found by** `FullDiskAtFreeze`, after a change of timing. The flush needed 2.7 of each disk's 3.3 free MB, and never ended.
- **Cause.** Until its sync, a batch counted as backlog, although the file system had already subtracted its blocks. Four holders therefore
  refused a fragment that fitted. The fifth had accepted its own, which became garbage, and a freeze has only one sweep.
- **Fix.** The bytes that the file system has lost since the start of the running batch count as free, up to the size of that batch.
- **Test.** `FragmentStorageTest.RunningBatchCountsOnlyOnceAgainstTheFreeSpace`.
