# L15: Stopping the machines in turn left every cut on one disk

State: partly fixed

- **Found by:** An independent tester (a model).
- **How it showed:** Six nodes exited with 0, one after another. The loss of the last disk then lost every cut.
- **Cause:** The leader compared the exiting nodes only with those that were still members, so each one detached.
- **Fix:** A node that holds fragments detaches on SIGTERM only if three holders remain that answer and are neither leaving nor exiting. Otherwise the cluster freezes.
- **Cost:** Rebooting one of three mains machines freezes the cluster until `floe thaw`, unless `floe detach` came first.
- **Limit:** In a cluster with fewer than three mains nodes, a laptop that holds fragments still detaches for a low battery or when logind announces a suspend or a shutdown.
- **Test:** `Shutdown.MachinesThatStopInTurnKeepTheRedundancy` in sim/shutdown_test.cc.

**Open.** Such a laptop's detach lowers the last cut's redundancy. The expected failure
`test_a_low_battery_keeps_the_redundancy_of_the_last_cut` in tests/test_battery.py shows it.
