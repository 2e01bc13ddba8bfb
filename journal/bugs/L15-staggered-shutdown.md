# L15: Stopping the machines in turn left every cut on one disk

State: partly fixed

- **Found by:** An independent tester (a model).
- **How it showed:** Six nodes exited with 0, one after another. The loss of the last disk then lost every cut.
- **Cause:** The leader compared the exiting nodes only with those that were still members, so each one detached.
- **Fix:** A node that holds fragments detaches on SIGTERM only if three holders remain that answer and are neither leaving nor exiting. Otherwise the cluster freezes.
- **Cost:** Rebooting one of three mains machines freezes the cluster until it is back (L96).
- **No fix is possible** for a laptop that holds fragments, beside fewer than three mains nodes, and leaves for a low battery, a suspend or a
  shutdown. It must detach, a detached disk may be wiped, and no code on two disks survives the loss of two. Freezing instead was
  rejected: each closed lid would stop the cluster. The status and `floe verify` report the lower redundancy.
- **Tests:** `Shutdown.MachinesThatStopInTurnKeepTheRedundancy` in sim/shutdown_test.cc;
  `test_a_laptop_beside_two_mains_nodes_leaves_the_last_cut_on_both`. `test_a_laptop_that_leaves_two_mains_nodes_keeps_the_redundancy`
  is the expected failure.
