# W580: The restore of a backup reported success for an empty cluster

State: fixed

**Cause.** A running `floe restore --group` sets the group's `previous_base_cut`, which the restore took for its last cut instead of the loaded one.

**Fix.** The commit is refused while a group rolls back.

**Test.** `LoadedCut.IsRefusedWhileAGroupRollsBack`.
