# H13: `floe wait-safe --halt` waited for a join to a halted leader

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** It took 29 s on a node that had restarted during an outage.
- **Cause:** The permit waited for the open request to join, whose timeout is 30 s.
- **Fix:** While a permit waits, the node probes that leader, and abandons the request after 2 s of silence. It then takes a new process id, so that a leader that was only paused cannot make it a member.
- **Test:** `LaptopHalt.PermitDoesNotWaitForAJoinWhoseLeaderIsSilent` in sim/laptop_halt_test.cc.
