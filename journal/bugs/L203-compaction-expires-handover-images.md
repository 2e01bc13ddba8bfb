# L203: After a writer's detach, each compaction made every node undroppable

State: fixed

- **Found by** an independent tester (a model). A laptop wrote one page and detached. An idle node died during a later compaction, and the
  alarm's freeze failed under `PROTECTED`.
- **Cause.** Every round expired the hand-over images of [L7](L7-homes-undroppable-after-detach.md), whichever stripes it moved.
- **First fix.** A round omitted the stripes that an image referred to, unless writers were blocked and only those stripes had waste.
- **Fix.** [Published manifests](../view-change.md) replace the images. Sweeps retain their pages, and the leader replaces them before each sweep, so
  none ever expires.
- **Tests.** `IdleHomeDiesDuringACompaction` and `IdleHomeDiesDuringACompactionOfPublishedPagesOnFullDisks` in sim/published_manifest_test.cc.
