# H251: A failed `floe up` forgot an earlier `--without`

State: fixed

- **Found by:** an independent tester (a model), as a lead, which a developer (a model) reproduced.
- **How it showed:** After a `floe up` that failed on unmounted disks, the next one started a node that `--without` had named.
- **Cause:** Since H102's fix, the stale seal of that node counts as a rejoin if no other seal is readable. The command removed the
  marker before the power-on, and again after its failure.
- **Fix:** A power-on removes markers only once it has succeeded.
- **Cost:** None.
- **Test:** `test_failed_up_keeps_the_absence_of_a_node_with_a_stale_seal` in tests/test_absent_nodes.py.
