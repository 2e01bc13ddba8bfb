# H661: One stalled batch kept every dirty limit low

State: fixed

- **Found by:** A tester (a model), who paused one of four nodes for 9 s while it wrote a checkpoint. Every node's dirty limit fell from
  about 290 MB to 4 MB, and the job was still 10 times slower 80 s after SIGCONT (4 of 4 runs).
- **Cause:** `DiskRateMeter` weights its median by duration, so one sample of 9 s outweighed eight of 0.1 s until nine further samples
  evicted it. The throttled writers supplied those slowly.
- **Fix:** The median excludes its longest sample if that took over 1 s, at least two samples follow it, and all of those are over
  twice as fast. A long batch still lowers the rate at once. A later slow sample or a second stall keeps it low until the eviction.
- **Tests:** `DiskRateMeterTest.RateRecoversAfterOneStallAndTwoFastSamples`, which fails without the fix. The suite's other two tests
  cover a slowed disk and repeated stalls. With the fix, the limits of the tester's cluster had recovered 5 s after SIGCONT (2 of 2 runs).
