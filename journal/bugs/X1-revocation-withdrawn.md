# X1: A revocation withdrew an earlier one

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** A revoked laptop joined again after a `floe revoke` from a backup of the directory. A late request also replaced a later list in the record.
- **Cause:** The command, the leader and the nodes each replaced the list.
- **Fix:** The command signs the union with the cluster's list. The leader accepts a list only in place of the one that it extends. A node keeps its earlier lists in the file unless the new one has all their entries, and gives etcd the union.
- **Test:** tests/test_revocation.py, sim/revocation_test.cc and src/linux/network/revocation_list_test.cc.
