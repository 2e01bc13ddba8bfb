# L7: No home could be dropped after a writer's detach

State: fixed

- **Found by** an independent tester (a model). A node that never had a client died at an alarm, and the freeze failed.
- **Cause.** The homes adopted the writer's pages, and only they knew where those were stored. All were marked as changed until
  the next cut.
- **Fix.** The detach stores those locations as a hand-over image (`leader/handover_image`), from which a drop adopts pages
  before it reads the base cut. An image retains no page on the disks, so a shortage of space does not expire it. If it is not saved
  in 2 s, if there are 64, or if a compaction moves their pages, the leader at once saves one image of the whole space instead.
- **Rejected.** A checkpoint after each detach: it changes what `floe restore` restores, and waits for step boundaries.
- **Cost.** Two small stripe writes in a writer's detach. An image of the whole space flushes all dirty pages, and no node can be dropped
  until it is saved. Until the next cut, only a shortage of space starts a compaction.
- **Tests.** `sim/handover_image_test.cc`; `test_idle_home_is_dropped_after_a_detach_and_a_space_shortage`.
