# H123: `floe down` failed after SIGTERM had ended most controllers

State: fixed

- **Found by** an independent tester (a model). The cluster was frozen, `floe down` failed at its deadline, and `floe up` was refused.
- **Cause.** The command asked a leader for the freeze. Since the fix of L15, controllers exit without handing over their role.
- **Fix.** If SIGTERM caused the freeze, most controllers have stopped, and the stopped members are all local, the halt permits of the
  running nodes suffice. A first version allowed that after any member's death, and a tester showed that it skipped the check of L50.
- **Cost.** As with `floe wait-safe`, nothing then notices disks that were lost after the freeze.
- **Test.** `test_down_ends_a_frozen_cluster_whose_controllers_have_exited`.
- **After `floe freeze`.** The command starts the stopped local members, so that a leader forms and makes the check of L50 with their
  disks. That costs a formation. If the check fails, they keep running. Tests: `test_down_ends_an_operator_freeze_whose_controllers_have_exited`
  and `test_down_without_a_leader_refuses_an_unreadable_freeze`.
