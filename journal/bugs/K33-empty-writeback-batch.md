# K33: Nodes aborted on an empty stripe

State: fixed

**Found by** a run with 1 TB and many writer stalls, in which six nodes aborted.

**Cause.** The memory of a stall could expire between the decision to write and the choice of pages.

**Fix.** A timer ends it between callbacks (840b073).

**Test.** `BatchIsNeverEmptyWhileTimePassesInACallback` in src/coherence/writeback/writeback_clock_test.cc. The simulator had missed the bug because its
clock stands still in a callback.
