# H142: The flush after each step slows some tasks

State: partly fixed

**Found by** an independent tester (a model), as a regression from the fixes of [K9](K9-library-buffers.md) and L84.

**Cause.** The buffers were flushed after every step, whether or not a cut followed. Each later xz member used preset 6, and cleared
that preset's dictionary.

**Fix.** A task of a job that is not restartable defers the flush of NetCDF, HDF5 and C++ streams. The number of steps between flushes
doubles while a flush takes under 100 ms or does not grow with that number, up to 2 s of steps. The job's home asks the held tasks to
flush before it counts the job as stopped. A later xz member takes its preset from the file's first block, and a small one gets a
dictionary of its own size.

| Case (one run each, on a loaded machine) | Before | After |
|---|---|---|
| A compressed NetCDF-4 variable of 365 records of 45 by 90, with the default chunks | 44 s | 1.2 s |
| An unflushed `ofstream`, and a thread that works for 20 ms after each of 600 steps | 12.3 s | 0.21 s |
| An unflushed `ofstream`, 32 idle threads and 20,000 steps | 17 s | 0.13 s |
| An xz file with preset 0, and a line in each of 2,000 steps | 2.5 s | 1.3 s |

**Rejected.** A flush only while `floe_should_yield` is set loses records, since a task can end its step before the cut begins. A flush
only at stops would let a chunk cache grow until its flush outlasts a freeze. Python's compressed files still end a member in each
step, because an unfinished member of a killed task makes the file unreadable.

**Cost.** Each stop of such a job takes one more round trip to its hosts, and the flush. A task that crashes loses up to 2 s of records
that no cut holds. The job protocol gains a request and an event.

**Open.** A restartable job flushes after each step: a freeze can save it inside any step, in which libfloe cannot flush, and it then
resumes after the earlier ones.

**Tests.** In tests/bindings/test_dataset_buffers.py, `test_chunk_that_several_steps_fill_is_not_written_in_each`, whose restartable case is
an expected failure, and the three after it. `test_later_xz_member_needs_no_larger_dictionary_than_its_preset_or_data`.
