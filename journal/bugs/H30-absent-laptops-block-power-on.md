# H30: A power-on waited for two laptops and one of three mains nodes

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** Four of seven members were up. The status named the other three, and asked for `--without`.
- **Cause:** With three mains nodes, a published record needed three seals, but only one on a mains node (control/quorum.h). So the
  three silent nodes could have the only seals of the last cut.
- **Fix:** A publication needs two mains seals, if that many mains nodes have not been given up. Three mains nodes are the three
  controllers, so two of them answer whenever anything commits. A formation relies on that only if its record has
  `has_two_mains_seals`, which earlier releases did not set.
- **Cost:** With two mains nodes and laptops, a hung mains disk delays a publication until it counts as failed. The record has a new field.
- **Test:** `test_power_on_continues_without_two_laptops_and_one_mains_node` in tests/test_power_on_progress.py.
