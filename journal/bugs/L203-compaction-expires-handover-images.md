# L203: After a writer's detach, each compaction made every node undroppable

State: partly fixed

- **Found by** an independent tester (a model). A laptop wrote one page and detached. An idle node died during a later compaction, and the
  alarm's freeze failed under `PROTECTED`.
- **Cause.** Every round expired the hand-over images of [L7](L7-homes-undroppable-after-detach.md), whichever stripes it moved.
- **Fix.** A round omits the stripes that an image refers to. The status is `UNPROTECTED` while an image is missing.
- **Cost.** The leader reads each set of images once, and those stripes keep their waste until the next cut.
- **Remains.** If writers are blocked for space and only those stripes have waste, they are compacted, and no node can be dropped until the
  next image is saved. Rewriting the images would make them retain old pages, on disks that are full.
- **Tests.** `IdleHomeDiesDuringACompaction` in sim/handover_image_test.cc. `HomeThatAdoptedNewerPagesIsNotDropped` shows the refusal.
  `IdleHomeDiesDuringACompactionOfTheImageOnFullDisks` is the expected failure for what remains.
