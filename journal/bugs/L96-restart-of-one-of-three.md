# L96: Restarting an idle node of three freezes the cluster

State: open

**Found by** an independent tester (a model). A job whose step outlasts the deadline is `interrupted` after `floe thaw`. Before
the fix of L15 it completed.

**Cause.** That fix freezes rather than leave the cuts on two disks, and a thaw restores the freeze if any node has restarted. It
stays, since L15 could lose every cut.

**Proposed fix.** Let a thaw readmit a restarted node that had no task. Not tried yet.

**Test.** `test_restart_of_an_idle_node_of_three_leaves_a_long_step_running`, an expected failure.
