# H336: `floe up --node` failed if only an invited machine was active

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** After every local node had detached, none could be started again.
- **Cause:** The command needed a status from a local node, and a detached node gives none.
- **Fix:** If the newest local seal names only invited members, it makes them seeds and starts the nodes. A running node says itself
  that it is detached.
- **Cost:** If those machines are off, the command fails only at its `--timeout`.
- **Test:** `test_up_adds_a_node_while_only_an_invited_machine_is_active`.
