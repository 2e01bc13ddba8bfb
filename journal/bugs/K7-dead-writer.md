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
- **From the request on.** A node that dies while its first write is being recorded holds nothing, but counts as a writer. Any protocol whose stores need
  no message has a last message before the first store. The node can die just before it gets that message, or just after the store with nothing more sent,
  and every other node receives the same packets in both executions. So a freeze that completed in the first would lose a store in the second.
  `sim/first_write_test.cc` runs both, and compares the packets. The least possible window is one round trip; Floe's also has one commit and its seals.
  A probe after the commit, with a withdrawal of the mark, would remove those milliseconds only if the leader survives. It was not built: it adds a round trip to
  each first write, and a withdrawal is unsafe once a publication has replaced the roots on which the node relied.
- **What Floe does.** Each cut fails by its deadline and names the node, reads of its pages stall, and the status says `degraded`.
  If only jobs have written, it rolls back and recomputes.
- **Test.** `DeadWriterFailsEveryCutByItsDeadline` in `sim/silent_node_test.cc`, and `IdleWriterDiesAtAnAlarm` in
  `sim/published_manifest_test.cc`.
