# K21: A freeze that waits for a drop reports `flushed_bytes` 0

State: open

**Found by** an independent tester (a model). It had written 4 MiB.

**Cause.** Only the pages that are dirty at the stop point count, and the early flush has written them by then.

**Proposed fix.** Count from the start of the freeze. Not tried yet.

**Test.** `test_a_freeze_that_drops_a_node_reports_what_it_flushed`, an expected failure.
