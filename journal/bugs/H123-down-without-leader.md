# H123: `floe down` failed after SIGTERM had ended most controllers

State: fixed

- **Found by** an independent tester (a model). The cluster was frozen, `floe down` failed at its deadline, and `floe up` was refused.
- **Cause.** The command asked a leader for the freeze. Since the fix of L15, controllers exit without handing over their role.
- **Fix.** If the newest seal is frozen and the stopped members are all local, the halt permits of the running nodes suffice.
- **Test.** `test_down_ends_a_frozen_cluster_whose_controllers_have_exited`.
