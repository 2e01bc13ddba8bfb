# L98: Grants that are queued before the alarm delay a node's flush

State: open

**Found by** an independent tester (a model). Eleven clients began to overwrite 264 MiB of one node with `floe_write`, 1 s before
the alarm. No freeze completed in 20 s on links of 10 MB/s.

**Cause.** An owner queues every requested grant at once, up to 8 MiB for each calling thread. The fix of L42 stops only new
reads, and prefetches once a grant has been slow.

**Proposed fix.** Let the owner queue only a short time of its link. Not tried yet: the network does not report its backlog, and a
stop point waits for every open transfer.

**Test.** `test_queued_grants_do_not_defeat_the_freeze`, an expected failure.
