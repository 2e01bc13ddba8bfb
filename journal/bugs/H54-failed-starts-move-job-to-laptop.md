# H54: Failed starts on the mains nodes moved a whole job to a battery node

State: fixed

Found by an independent tester (a model). After a detach all 12 tasks ran on a laptop that `--on` did not name.

**Cause.** A list of default hosts that exclusions had emptied was taken for a cluster without mains nodes.

**Fix.** Battery nodes are removed before the exclusions, so the job pauses.

**Cost.** None.

**Test.** `test_failed_starts_move_no_task_to_a_battery_node`.
