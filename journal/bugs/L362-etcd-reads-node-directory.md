# L362: With failed node directories, a shutdown could not restart etcd

State: fixed

- **Found by** an independent tester (a model). The directory of a local cluster returned EIO, and its disks were elsewhere. SIGTERM also ended etcd.
  No new member started, so the shutdown saved no cut, and the writes since the last one were lost.
- **Cause.** Each new etcd member read `ca.crt` and `ca.crl` from the node's directory again.
- **Fix.** The metadata store reads both once, at the node's start, and adds the record's revocations in memory.
- **Test.** `MemberStartsAfterTheNodesCredentialsBecomeUnreadable` in src/linux/etcd/etcd_metadata_store_test.cc.
