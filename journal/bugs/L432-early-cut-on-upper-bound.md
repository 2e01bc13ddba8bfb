# L432: A short alarm interrupted a job with most of its time left

State: fixed

- **Found by** `BoundaryOracle`. An alarm of 3 s cut a job after 0.3 s. The flush was predicted to take 2.3 s, and took 0.1 s.
- **Cause.** The last safe moment rests on an upper bound, which assumes that no page compresses, and the decision was never revised. The
  falling credit also left no time for the commits and the disks' latency, so writers could force that moment.
- **Fix.** In the first half of the time, the last safe moment only stops the writes. They resume once the early flush has made room.
  The credit leaves the fixed part of the flush its time. The oracle is unchanged.
- **Second cause.** Seed 1645 cut after 2.0 of 5 s. The part of the flush that was taken to remain with no dirty page included 1.3 s to fill the pipeline to slow disks,
  which the early flush removes. The first half of the wait now leaves it out.
- **Third cause.** Seed 4000355 cut after 0.9 of 5 s. The leader's only sample of the commit time was 38 s old, from a disk that had been slow then. It now repeats a commit every 10 s
  while one takes over a twentieth of the deadline.
- **Fourth cause.** Seeds 7002098, 7002731 and 7003664 froze within those 10 s. A freeze that finds such a sample now publishes its first commit, and so measures the time anew.
- **Tests.** `AlarmAfterManyWrites`, `FreezeOnSlowDisksWaitsForHalfOfItsTime`, `FreezeJustAfterSlowCommitsWaitsForHalfOfItsTime` and `FreezeWaitsForHalfOfItsTimeLongAfterSlowCommits`.
