# L723: A backup completed without a group whose part of the cut had expired

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** `floe backup --cut N`, `floe pin N` and `floe verify --cut N` succeeded after one group had saved twice more.
- **Cause.** `select_cut_parts` returned the parts that remained. The record could not tell such a cut from the checkpoint of one group.
- **Fix.** A cut records the groups that it has saved. Without a scope, `select_cut_parts` fails and names those that have expired. `pin` and `verify`
  take `--group` for the rest. A backup prints the groups that it holds and those that it lacks. A partial cut of an earlier release needs `--group`
  unless it is periodic, since it has no such list.
- **Rejected.** Refusing every partial cut, which would refuse `floe pin` for the result of `floe_checkpoint`.
- **Cost.** The names of its groups, once for each cut in the record.
- **Tests.** `test_commands_refuse_a_cut_that_has_expired_for_a_group`, and the seeded
  `GroupCutsTest.CutIsSelectedWithoutAScopeOnlyWhileItHasEveryGroupThatItSaved`.
