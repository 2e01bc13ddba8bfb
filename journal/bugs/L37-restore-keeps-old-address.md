# L37: A node that a restore took back kept its old address

State: fixed

- **Found by** an independent tester (a model). Its etcd member could never bind, so the death of one more controller failed an
  alarm's freeze.
- **Cause.** A restore copied each node's rack and battery setting from its report, but the report had no address.
- **Fix.** A reconfigured node reports its address, and the restore records it.
- **Cost.** None.
- **Tests.** `RestoreRecordsTheNewAddressOfARestartedNode` in `sim/controller_outage_test.cc`.
