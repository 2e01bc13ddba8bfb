# L28: A killed client's waiting write overwrote a later acknowledged write

State: fixed

An independent tester (a model) found it. A client or a cancelled task died while its `floe_write` waited for a thaw. The write
took effect seconds later, and until then its data stayed in the node's memory.

**Cause.** A closed connection cancelled the client's faults and discards, but not its calls in `MemoryService`. A node that was paused
also applied requests that it read from the socket of a client that had died meanwhile.

**Fix.** `MemoryService::forget_client` fails the waiting calls, which frees their data. Before each run of a write or a discard the node
polls the socket for a hangup. For a write it does so while it holds the pages, so the write precedes any that follows the death.

A `floe_discard` had the same fault. Another node's pages are dropped by their owner, so a request that a paused home delayed past the
client's death zeroed later writes. The owner asks the requester for confirmation once it has stopped the pages' writers. Fetching the
contents instead would make a discard wait for dirty credit, which it promises not to do.

**Cost.** One `poll` for each run of pages. A discard of another node's pages takes one more round trip, and `Invalidate` has a new field.

**Tests.** `test_waiting_write_dies_with_its_client` and `test_delayed_discard_dies_with_its_client` in `tests/bindings/test_faulty_clients.py`.
