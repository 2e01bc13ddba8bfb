# H102: `floe up` did not start a rejoined node that was the last member

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** `floe up` exited with `no node is left to start`.
- **Cause:** Only the seals of nodes that were never named in `--without` could show that a node had rejoined.
- **Fix:** If none of those has a record, the newest of all seals decides.
- **Cost:** None.
- **Test:** `test_up_starts_a_rejoined_node_that_is_the_last_member` in tests/test_absent_nodes.py.

The markers are not synced, which was examined as a lead and needs no fix. The seals overrule a marker that a power cut brings back
(`test_up_starts_a_member_whose_launcher_left_its_absence_marker`). Without a lost one, `floe up` starts a dropped node, which rejoins.
`floe invite` and `floe revoke` sync their files.
