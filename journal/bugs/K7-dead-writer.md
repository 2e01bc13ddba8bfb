# K7: A writer dies with the only copy of its writes

State: no fix possible

- **Found by** reasoning about the design. No freeze completes after the death of a node with a store that is only in its memory.
- **Why.** A store is acknowledged when its instruction completes. From then until the page is sent, only that machine's memory has
  it, and Floe runs no code for a store to a writable page. A cut without the store would drop an acknowledged write. Any fix must
  therefore replicate each store before it completes, which page-based shared memory with one writer cannot do.
- **Narrowed.** A writer whose pages have all been written back [publishes their locations](../view-change.md), and can then be dropped.
  A leaving node publishes as the last step of its flush: it preempts a checkpoint, a sweep or an export, and runs beside any view change.
  It had waited for 0.6 s without a write, and for the end of those. Its locations are now only in its memory for four round trips, two
  stripes and one commit, or until a running freeze has them. `LeavingWriterTest` checks the three cases.
- **What Floe does.** Each cut fails by its deadline and names the node, reads of its pages stall, and the status says `degraded`.
  If only jobs have written, it rolls back and recomputes.
- **Test.** `DeadWriterFailsEveryCutByItsDeadline` in `sim/silent_node_test.cc`, and `IdleWriterDiesAtAnAlarm` in
  `sim/published_manifest_test.cc`.
