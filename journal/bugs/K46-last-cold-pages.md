# K46: Up to 31 cold pages stayed dirty

State: fixed

**Found by** the fault campaign. Of ten writers that had stopped, two kept 10 and 27 dirty pages.

**Cause.** Cold writeback waited for 32 pages, since a shorter stripe takes more space.

**Fix.** Fewer are written once all of a node's dirty pages are cold.

**Cost.** One narrow stripe.

**Test.** `LastFewPagesAreWrittenBack` in `src/coherence/writeback/writeback_test.cc`.
