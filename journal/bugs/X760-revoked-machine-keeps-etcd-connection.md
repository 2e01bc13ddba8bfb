# X760: A revoked machine kept an open connection to etcd

State: fixed

**Found by** an independent tester (a model), who read the cluster record and wrote a key 15 s after `floe revoke`, on a connection from before it.

**Cause.** etcd checks the revocation list only at a handshake.

**Fix.** The record holds the hash of the list that the controllers had when the ensemble was last replaced. While the list has another hash, the leader
publishes the record and then replaces the ensemble, also in a frozen cluster. The old members exit, which closes their connections. A new leader
continues from the record, and a cluster that an earlier release left with revocations replaces its ensemble once.

**Rejected.** Restarting each member in place: a member's data is volatile, and it cannot rejoin its ensemble.

**Cost.** One change of ensemble for each revocation. It waits while a freeze runs or a controller is silent.

**Test.** `test_revocation_ends_an_open_connection_to_etcd`.
