# H389: A stop point blocked a node with GiB of writable pages

State: fixed

- **Found by** an independent tester (a model). From 4 to 8 GiB on, a stop point blocked the node for over 1 s a GiB.
- **Cause.** One long ioctl counted as a hung client, and the event loop then copied every frame.
- **Fix.** The work is divided into slices. See [large nodes](../large-nodes.md).
  A deletion and the end of a generation take whole groups of entries out of the page table, and another thread frees them.
- **Tests.** sim/large_node_test.cc and tests/test_large_nodes.py.
