# L732: `floe restore --cut` erased a group that the cut lacked

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** The cut preceded the group's creation. The command exited with 0.
- **Cause.** `is_partial` describes the groups at the time of the cut.
- **Fix.** Without `--group`, the restore is refused if the cut lacks a group that has a region or a job, live or in its last cut. `floe up --cut`
  gives such a group its last cut. `floe restore --group` now empties a named group that has no cut, as the manual said.
- **Tests.** `test_restore_of_a_cut_that_lacks_a_group_is_refused`, `test_restore_empties_a_group`.
