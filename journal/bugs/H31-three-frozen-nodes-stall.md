# H31: Three frozen nodes stalled after the death of one

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** `floe freeze` said `failed` for the completed freeze, and `verify` and `export` hung.
- **Cause:** A publication needed three seals, and no node is dropped while frozen. Only the freeze of an alarm excused a silent
  node.
- **Fix:** Every freeze excuses it.
- **Cost:** If one of three nodes dies just as an operator's freeze commits, that freeze is reported with two seals.
- **Test:** `test_three_frozen_nodes_serve_commands_after_the_death_of_one` in tests/test_power_on_progress.py.
