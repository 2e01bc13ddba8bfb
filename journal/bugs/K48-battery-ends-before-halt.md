# K48: The UPS battery ended before every machine was safe

State: fixed

- **Found by:** The simulator.
- **How it showed:** In seed 30001018, a laptop rejoined while the other machines halted, and never became safe.
- **Cause:** That of H13: the laptop waited for its request to join a leader that had halted.
- **Fix:** That of H13.
- **Test:** `LaptopHalt.PermitDoesNotWaitForAJoinWhoseLeaderIsSilent` in sim/laptop_halt_test.cc.
