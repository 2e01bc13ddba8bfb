# L93: `floe revoke` in a stopped local cluster made its freeze unrestorable

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** After three revocations, `floe up` failed.
- **Cause:** With no running node the command skipped the detach, but changed the list of every node.
- **Fix:** It is refused unless the newest seal in the directory shows that the node is not needed. A second tester (a model) showed that no readable seal counted as such proof, which is refused too.
- **Test:** `test_revoke_refuses_a_member_of_a_stopped_cluster` in tests/test_revocation.py.
