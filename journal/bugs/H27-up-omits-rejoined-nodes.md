# H27: `floe up` left off nodes that had rejoined

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** Three of five nodes had rejoined after `restore --without`. After a freeze and a power cut, `floe up` called
  their disks missing.
- **Cause:** Only commands removed `nodeI/absent`, but a node rejoins by itself. Invited machines always have that marker, so they
  were named in `--without` too.
- **Fix:** The marker does not count if the newest seal of the unmarked nodes has the node as an active member. `floe up` starts
  such a node, or waits for it if it is an invited machine.
- **Cost:** `floe up` waits for an invited member that is off as for any silent node.
- **Test:** `test_up_starts_nodes_that_rejoined_after_a_restore_without_them` in tests/test_power_on_progress.py.
