# L28: A killed client's waiting write overwrote a later acknowledged write

State: partly fixed

An independent tester (a model) found it. A client or a cancelled task died while its `floe_write` waited for a thaw. The write
took effect seconds later, and until then its data stayed in the node's memory.

**Cause.** A closed connection cancelled the client's faults and discards, but not its calls in `MemoryService`. A node that was paused
also applied requests that it read from the socket of a client that had died meanwhile.

**Fix.** `MemoryService::forget_client` fails the waiting calls, which frees their data. Before each run of a write or a discard the node
polls the socket for a hangup. For a write it does so while it holds the pages, so the write precedes any that follows the death.

**Cost.** One `poll` for each run of pages.

**Still open.** A `floe_discard` of pages that another node owns is applied by that owner, which drops the contents as it gives the pages
up. If a paused or cut-off node delays that request past the client's death, it zeroes later writes. `test_delayed_discard_dies_with_its_client`
shows it, and is expected to fail. Fetching the contents first would make a discard wait for dirty credit, which it promises not to do.
The fix is a second phase in the page protocol, in which the owner keeps the contents until the requester confirms; it is not built.

**Test.** `test_waiting_write_dies_with_its_client` in `tests/bindings/test_faulty_clients.py`.
