# H389: A stop point blocked a node with GiB of writable pages

State: partly fixed

- **Found by** an independent tester (a model). From 4 to 8 GiB on, a stop point blocked the node for over 1 s a GiB.
- **Cause.** One long ioctl counted as a hung client, and the event loop then copied every frame.
- **Fix.** The work is divided into slices. See [large nodes](../large-nodes.md).
- **Open.** The entries of a deleted region are erased in one turn of the event loop, and so is the page table at the end of a
  generation. With 32 GiB of scattered pages that probably exceeds 250 ms, which was not measured.
- **Tests.** sim/large_node_test.cc and tests/test_large_nodes.py. `KeepsAnsweringDuringADeletion` with scattered pages is the expected failure.
