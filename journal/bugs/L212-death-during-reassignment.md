# L212: A node that dies during a reassignment defeats the freeze

State: fixed

- **Found by:** an independent tester (a model), twice in a random campaign.
- **How it showed:** An idle node was killed 0.5 and 0.8 s after a restarted node's readmission. The leader logged `reassigning pages failed`
  twice a second, and the next freeze failed at its deadline.
- **Cause:** After a detach, a join or a readmission, directory entries and jobs move to new homes at a stop point. Once a node may have changed
  its homes, the reassignment must finish. That needs every node, and `check_droppable` refuses a drop until then.
- **Fix:** [One restartable view change](../view-change.md). An earlier patch, which was never merged, instead let a drop interrupt the reassignment
  and then resumed it. It passed 2,000 seeds, but added 200 lines and three fields to two procedures that had to know each other's states.
- **Second cause:** A job recorded a joining node as a host, which then could not be dropped, although no step had run on it.
- **Second fix:** Such a host is [idle](../job-homes.md#idle-hosts) until its first release. A failed cut's reason names every silent node.
- **Tests:** `sim/view_change_test.cc`, `tests/test_view_change.py`, `sim/idle_host_test.cc` and `tests/bindings/test_joining_hosts.py`.
