# X257: A node that could not store a revocation ignored it

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** The file system of one node's credentials was full. That node later led, and admitted the revoked machine.
- **Cause:** The list took effect only after its file had been written, which was tried once, on the event loop. etcd got its list
  from that file.
- **Fix:** The list takes effect in memory, and etcd gets that of the cluster record too. A thread writes the file, and retries
  every second.
- **Cost:** Until the file is written, a restarted node learns the list from its seal.
- **Test:** `test_node_that_cannot_store_a_revocation_refuses_the_certificate` in tests/test_revocation.py, with a write that fails
  and one that blocks.
