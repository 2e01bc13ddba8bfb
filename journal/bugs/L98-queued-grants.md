# L98: Grants that were queued before the alarm delayed a node's flush

State: fixed

**Found by** an independent tester (a model). Eleven clients began to overwrite 264 MiB of one node with `floe_write`, 1 s before
the alarm. No freeze completed in 20 s on links of 10 MB/s.

**Cause.** An owner queued every requested grant at once, up to 8 MiB for each calling thread.

**Fix.** `GrantWindow` estimates the bytes of an owner's grants that wait for its link, from the link's rate and from receipts. Above
200 ms, a grant has only the page that is needed. No request waits, so a stop point and other nodes' faults get through.
Such a grant also pauses its reader's prefetches, which would otherwise continue in many short requests. A requester bounds its
prefetches by its own link, which may be the slower one. While that link is full, a write demands 8 pages instead of a whole run. Without this,
eight writing threads kept 1 s of grants queued on a link of 4 MB/s, and the freeze took 4.7 to 4.9 s in four of five seeds; with it, 3.5 s in the test's seed.

**Rejected.** A queue of requests at the owner: a stop point would have to refuse them, and a fault would wait behind prefetches.

**Cost.** On a saturated link, more and smaller grants, and a receipt for each large one.

**Tests.** `sim/queued_grants_test.cc` and `test_queued_grants_do_not_defeat_the_freeze`.
