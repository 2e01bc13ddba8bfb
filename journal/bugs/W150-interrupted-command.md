# W150: An interrupted or overtaken command took effect

State: fixed

- **Found by:** A review of the fix of [L11](L11-interrupted-thaw.md).
- **How it showed:** An unpin that was interrupted while it waited on a link still unpinned its cut. A thaw that waited through a change
  of leader ended a freeze that had been requested after it.
- **Cause:** A request under 2 s old skipped the confirmation with its sender. Only the leader's memory had the time of the last
  request for a freeze.
- **Fix:** Every such request is confirmed. The record has the time of the last request for a freeze, and a later leader compares it
  with the ticket's. A command that is interrupted after the confirmation has begun, and goes on: no message could recall it in time.
- **Checkpoints** were still exempt, although one can expire a cut, as an independent tester (a model) showed. They are confirmed too
  (`sim/interrupted_checkpoint_test.cc`).
- **Cost:** One round trip for each command, and one commit for a `floe freeze` that an existing freeze answers.
- **Tests:** `UnpinThatIsInterruptedAtOnceHasNoEffect` and `WaitingThawDoesNotEndALaterFreezeAfterAChangeOfLeader` in
  `sim/request_test.cc`.
