# K21: A freeze that waited for a drop reported `flushed_bytes` 0

State: fixed

**Found by** an independent tester (a model). It had written 4 MiB.

**Cause.** Only the pages that were dirty at the stop point counted, and the early flush had written them by then.

**Fix.** A node reports at least the pages that were dirty when the freeze began, as far as it has written them.

**Cost.** None.

**Test.** `test_a_freeze_that_drops_a_node_reports_what_it_flushed`.
