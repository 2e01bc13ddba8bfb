# L729: One group's unreadable cut made every group unrestorable

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** The power-on failed and named an older cut. `floe up --cut` refused it as partial, and `floe restore --group` needed a running
  generation.
- **Cause.** A restore of a generation took one cut id for all groups.
- **Fix.** After a failed restore, `--group` selects a cut for those groups, and the others start from their last cuts. `floe up` takes `--group`, and
  accepts the cut of one group without it. `--empty` gives up a group that has no whole cut. The record keeps these choices until a generation runs,
  so several damaged groups can be named in turn. The restore fails if the chosen cuts share a region's name or address, or an unfinished job's name.
  `keeps_base_cuts` continues a restore, in place of `get_common_base_cut`. An export skips the unreadable root of another group.
- **Also.** An idle group now saves checkpoints until its abandoned cuts have expired, since an unreadable one stops every sweep
  (`GroupCutTest.AbandonedCutOfAnIdleGroupExpires`).
- **Rejected.** Falling back by itself, or when another group is named. The disks may be only unmounted, and the commit gives them up.
- **Tests.** `test_power_on_takes_an_older_cut_for_a_damaged_group`, `test_power_on_recovers_from_two_damaged_groups`,
  `test_power_on_refuses_cuts_whose_regions_have_one_name`.
