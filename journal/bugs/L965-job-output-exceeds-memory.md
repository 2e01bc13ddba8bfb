# L965: A cut needed five times the jobs' output in memory

State: fixed

**Found by** an independent tester (a model). With 100 finished jobs of 4 MB and `memory` of 16 MiB, a node had 468 MiB when idle and 2,303 MiB in a freeze.
At a memory limit the alarm failed under `PROTECTED`.

**Cause.** Nothing bounded the output of finished jobs in total, and a cut kept five copies of it.

**Fix.** The finished jobs of a home share a sixteenth of its `memory`, and at least 8 MiB. Beyond that the oldest keep their last 32 KiB. The snapshot and the manifest
are built in buffers of their final size, and each source is freed at once. The tester's node now has 19 MiB when idle and 86 MiB in the freeze.

**Cost.** With `memory` under 8 GiB, old finished jobs can lose output that was kept before. The output of unfinished jobs is only bounded by their number,
and `docs/capacity.md` now lists it.

**Test.** `Blobs.OutputOfFinishedJobsIsBoundedByTheMemory`, which finds 27 MB without the fix.
