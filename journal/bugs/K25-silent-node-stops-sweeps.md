# K25: A silent node or an unreadable cut stops the sweeps of every group

State: open

- **Found by** an independent reviewer (a model), by reading.
- **How it shows.** While a laptop with unsaved writes in one group is suspended, the other groups save checkpoints but free no space. Their writers stall once the disks
  are full. Nothing is lost, and `floe restore --group` for the laptop's group ends it.
- **Cause.** A sweep needs the locations of every node's pages, and of every retained cut. Stripes are not divided by group.
- **Considered.** Keeping the silent node's stripes and all that precede its silence. That is safe only if no later location can reach the node. The homes defer its
  requests only during some stop points, and a grant that was forwarded earlier can still name a newer stripe. A mistake would delete live pages, so this was not built.
- **Tests.** `GroupCutTest.SilentWriterOfOneGroupDoesNotStopTheSweeps` is an expected failure.
