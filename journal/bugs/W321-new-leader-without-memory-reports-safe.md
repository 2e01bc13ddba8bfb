# W321: A new leader without memory reported SAFE while a silent node had unsaved writes

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** A writer was cut off, and the idle nodes rebooted. For the first 2 s of each new leader, the status was `SAFE: restoring`.
  Nothing was discarded.
- **Cause:** A node counts as reachable until a heartbeat has timed out. Until then the leader listed no silent writer, and so described a power-on.
- **Fix:** Such a leader polls the nodes before it answers a status request, until its own first poll has ended.
- **Cost:** A status in those 2 s waits up to 2 s if a node is silent.
- **Test:** `FirstStatusNamesASilentWriter` in sim/memoryless_leader_test.cc.
