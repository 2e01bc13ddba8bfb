# H142: The flush after each step slows some tasks

State: open

**Found by** an independent tester (a model), as a regression from the fixes of [K9](K9-library-buffers.md) and L84. They stay, because
the records were lost before.

| Case | Before | After |
|---|---|---|
| A compressed NetCDF-4 variable of 365 records, with the default chunks | 0.3 s | Over 25 s |
| An unflushed `ofstream`, and a thread that works for 20 ms after each step | 0.01 s | 12.6 s |
| An unflushed `ofstream`, and 32 idle threads | 5 us a step | 870 us a step |
| An xz file with preset 0 | 0.23 s | 8 s |

**Cause.** The buffers are flushed after every step, whether or not a cut follows.

**Considered.** A flush only while `floe_should_yield` is set would lose records: a task can end its step before the cut begins. The cut
would have to ask each waiting task to flush, and wait for that. A cut inside a step would still lack the earlier steps' records.

**Test.** `test_chunk_that_several_steps_fill_is_not_written_in_each` in tests/bindings/test_dataset_buffers.py, an expected failure.
