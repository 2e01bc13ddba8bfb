# K29: `floe restore` waited indefinitely if most controllers died

State: fixed

Found by the fault campaign (seed 402). Two of three controllers were killed during a restore.

**Cause.** The command had no deadline, and waited until the controllers returned. The campaign hid that by restarting them after 30 s.

**Fix.** The node ends the request once its formations have lacked a quorum for the node timeout. The command names the silent nodes,
and exits with 3 if a leader may have got the request. `floe thaw` and `floe verify` waited in the same way, and end after 60 s and
a node timeout without a leader. The campaign restarts no node before the command has returned.

**Test.** `test_restore_ends_if_most_controllers_die` in tests/test_request_outcomes.py.
