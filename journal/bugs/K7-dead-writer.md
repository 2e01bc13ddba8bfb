# K7: A writer dies with the only copy of its writes

State: no fix possible

- **Found by** reasoning about the design. No freeze completes after the death of a node that has written since the last cut.
- **Why.** A store is acknowledged when its instruction completes. From then until the page is sent, only that machine's memory has
  it, and Floe runs no code for a store to a writable page. A cut without the store would drop an acknowledged write. Any fix must
  therefore replicate each store before it completes, which page-based shared memory with one writer cannot do.
- **What Floe does.** Each cut fails by its deadline and names the node, reads of its pages stall, and the status says `degraded`.
  If only jobs have written, it rolls back and recomputes.
- **Test.** `DeadWriterFailsEveryCutByItsDeadline` in `sim/silent_node_test.cc`.
