# L7: No home could be dropped after a writer's detach

State: partly fixed

- **Found by** an independent tester (a model). A node that never had a client died at an alarm, and the freeze failed.
- **Cause.** The homes adopted the writer's pages, and only they knew where those were stored. All were marked as changed until
  the next cut.
- **Fix.** The detach stores those locations as a hand-over image (`leader/handover_image`), from which a drop adopts pages
  before it reads the base cut. A checkpoint after each detach was rejected: it leaves a window, and changes what `floe restore`
  restores.
- **Cost.** Two small stripe writes in a writer's detach. Until the next cut, the image keeps its pages on the disks and
  suspends compaction.
- **Remains.** The homes are still marked if the image is not saved within 2 s, if a freeze or a change of leader interrupts
  that, after 64 images with no cut, or once the disks are short of space.
- **Tests.** `sim/handover_image_test.cc`.

**Open.** After a shortage of space, an idle home's death fails a freeze. The expected failure
`test_idle_home_is_dropped_after_a_detach_and_a_space_shortage` in tests/test_shared_resources.py shows it.
