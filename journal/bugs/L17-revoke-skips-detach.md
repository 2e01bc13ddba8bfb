# L17: `floe revoke` shut out a silent writer

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** A node that was paused for 3 s was revoked with acknowledged writes, and every later freeze failed.
- **Cause:** The command detached only `active` and `leaving` nodes, and wrote the list before it asked the cluster.
- **Fix:** It detaches every newly revoked node whose memory or disk is needed. The leader checks that again in the commit, and only then is the directory written. In a stopped local cluster the seals decide. At first that barred the revocation of a laptop that was lost from a frozen cluster, as a second tester (a model) showed. Such a node needs no detach.
- **Cost:** A machine that is gone with unsaved writes can be revoked only after `floe restore --without`.
- **Test:** tests/test_revocation.py, and `Revocation.AttachedNodeIsNotRevoked` in sim/revocation_test.cc.
