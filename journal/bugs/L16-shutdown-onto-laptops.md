# L16: A shutdown of the mains machines moved every cut onto laptops

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** Three mains nodes detached onto three idle laptops, and could not power on without them.
- **Cause:** The leader counted battery nodes among those that stay.
- **Fix:** Only mains nodes count, for the majority and for the three holders that must remain after a mains node.
- **Test:** `Shutdown.MainsNodesDoNotDetachOntoLaptops` and `Shutdown.LaptopsDetachEvenIfTheyAreTheMajority` in sim/shutdown_test.cc.
