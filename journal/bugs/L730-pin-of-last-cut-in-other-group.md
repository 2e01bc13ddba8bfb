# L730: `floe_pin_cut(FLOE_LAST_CUT)` pinned another group's cut

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** The caller's cut expired two checkpoints later.
- **Cause.** The constant stood for the newest cut of any group.
- **Fix.** It stands for the last cut of `$FLOE_GROUP`. For a snapshot of a deleted region, it stands for that of the group whose last cut holds the
  region.
- **Cost.** A process with no `$FLOE_GROUP` no longer pins a named group's cut by this constant.
- **Tests.** `test_pin_of_the_last_cut_is_in_the_callers_group`, `GroupCutsTest.LastCutOfADeletedRegionIsThatOfItsGroup`.
