# H30: A power-on waits for two laptops and one of three mains nodes

State: open

- **Found by:** An independent tester (a model).
- **How it showed:** Four of seven members were up. The status named the other three, and asked for `--without`.
- **Cause:** With three mains nodes, a published record needs three seals, but only one on a mains node (control/quorum.h). So the
  three silent nodes may have the only seals of the last cut.
- **Why it is open:** Continuing could restore an earlier cut, which is worse than waiting. A fix needs a majority of the mains
  seals for each publication, and a mark on the records that were published by that rule. That was examined, not built.
- **Test:** `test_power_on_continues_without_two_laptops_and_one_mains_node` in tests/test_power_on_progress.py. It is expected to
  fail.
