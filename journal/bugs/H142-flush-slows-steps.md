# H142: The flush after each step slows some tasks

State: fixed

**Found by** an independent tester (a model), as a regression from the fixes of [K9](K9-library-buffers.md) and L84. They stay, because
the records were lost before.

| Case | Before | After |
|---|---|---|
| A compressed NetCDF-4 variable of 365 records, with the default chunks | 0.3 s | Over 25 s |
| An unflushed `ofstream`, and a thread that works for 20 ms after each step | 0.01 s | 12.6 s |
| An unflushed `ofstream`, and 32 idle threads | 5 us a step | 870 us a step |
| An xz file with preset 0 | 0.23 s | 8 s |

**Cause.** The buffers are flushed after every step, whether or not a cut follows. Each later xz member used preset 6, and cleared that
preset's dictionary.

**Fix, for xz only.** A later member takes its preset from the file's first block, and a small one gets a dictionary of its own size. With
preset 0 and a line in each of 2,000 steps, a job took 1.3 s instead of 2.5 s (one run each, on a loaded machine).

**Tried and reverted** (518fcae). Tasks of jobs that are not restartable deferred the flush for up to 2 s, and the job's home had the held
tasks flush before each stop. The first three cases then took 1.2 s instead of 44 s, 0.21 s instead of 12.3 s, and 7 us a step instead of
850 us. Every cut held its records, but an independent tester (a model) showed that the flush also protects a file between cuts:

- HDF5 rewrites an evicted chunk in place while the index on disk is that of the last flush. A restore that killed the task while it only
  computed left the file unreadable, with the records of the cut, in 4 of 4 runs.
- A C++ stream's buffer overflowed inside a line, so four tasks tore 54 of 20,000 lines of a shared append-only file.

A flush only while `floe_should_yield` is set has both faults, and misses a task that ends its step before the cut begins.

**Final fix.** Those libraries are not flushed after a step. A cut ends the process, and a restore undoes the later writes, which removes the first
fault above ([closing and undoing files](../closing-and-undoing-files.md)). Tasks that share a file through a C++ stream must flush it themselves.

**Test.** `test_chunk_that_several_steps_fill_is_not_written_in_each`.
