# H255: `floe down` failed while an invited machine was the leader

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** The command froze the cluster, waited 30 s, and exited 1.
- **Cause:** It needed the leader's halt permit, and asks only local nodes.
- **Fix:** The permits of all running local nodes suffice too, as for `floe wait-safe --halt`.
- **Cost:** None.
- **Test:** `test_down_ends_the_local_nodes_while_an_invited_machine_leads` in tests/test_power_on_progress.py.
