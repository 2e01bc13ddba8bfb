# W250: A deletion took effect although its caller had got an error

State: fixed

- **Found by:** an independent tester (a model), as a lead, which a developer (a model) reproduced in the simulator.
- **How it showed:** A deletion that waited behind the detach of its node was applied after that node had answered its clients. A
  deletion that was resent during its own commit was answered with `FLOE_NOT_FOUND`.
- **Cause:** A detached node still confirms its tickets. The leader looked for an earlier attempt only before it waited for the stop
  permit.
- **Fix:** A creation or deletion commits only while its node is a participant. A deletion looks for its id again once it has the
  permit.
- **Cost:** None.
- **Test:** `DeletionDoesNotFollowTheDetachOfItsNode` and `DeletionThatIsResentDuringItsCommitSucceeds` in sim/request_test.cc.
