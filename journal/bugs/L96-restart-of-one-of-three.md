# L96: Restarting an idle node of three froze the cluster

State: fixed

- **Found by** an independent tester (a model). The cluster stayed frozen until `floe thaw`, and a job whose step outlasts the
  deadline was then `interrupted`. Before the fix of L15 it completed.
- **Cause.** That fix freezes rather than leave the cuts on two disks, and a thaw restored the freeze if any node had restarted.
- **Fix.** The record names the process that needed the freeze, and the cluster thaws by itself once that process has been replaced
  and every node answers. The thaw first readmits or drops the lost nodes, while the space is still frozen, so the other nodes'
  steps and clients go on. If that drop is impossible or fails, it restores the freeze. A battery node beside two mains nodes detaches.
- **Rejected.** A detach of the first node of three: the cuts that follow are on two disks, which is L15 again if the others stop too.
  A drop after the thaw: if it failed, new writes would forbid the restore.
- **Cost.** Writes stall while the node is off. If it ran a task, the thaw restores the freeze, and plain clients must connect again.
- **Tests.** `RestartOfAnIdleNodeKeepsALongStepRunning` and the four tests after it in `sim/shutdown_test.cc`;
  `test_restart_of_an_idle_node_of_three_leaves_a_long_step_running`.
