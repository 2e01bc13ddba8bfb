# H261: A machine with a failed disk was never safe to halt

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** After a completed freeze, `floe wait-safe --halt` took its whole timeout on a node with a read-only disk, and
  SIGTERM ended that node with exit code 1. A hung disk blocked both.
- **Cause:** Both required the node's own seal, although the leader had published the freeze without it.
- **Fix:** They require the seal only of a node that takes part in a freeze and has not heard of its publication.
- **Cost:** Any other halt waits for a slow disk's seal for only 2 s.
- **Test:** `NodesWithAFailedAndAHungDiskMayHaltAfterAFreeze` and `NodeThatCannotSealAnUnpublishedFreezeGetsNoPermit` in
  sim/halt_test.cc.
