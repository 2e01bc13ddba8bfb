# H1011: A checkpoint cut the dirty limits of healthy hosts below their working sets

State: fixed

**Found by** a rehearsal on 36 machines. In one checkpoint, 10 of 34 nodes fell to between 26 and 76 MB/s, and throttled the job. In a freeze, which the disks limited, each stored 77 or more.

**Cause.** A checkpoint's first 5 to 12 s share the cores with the tasks and with the copies of their pages. A slowdown had to last only 3 s, and a node's first sample 0.8 s.

**Fix.** During a checkpoint the rate stays at what the dirty pages need, as long as pages become durable at half of that, which the flush time has the margin for. After 5 s below it, the samples apply.
If they are lower at the checkpoint's end, a probe decides, up to the highest rate at which the pages have drained.

**Rejected.** A probe during the checkpoint, which waits for the same cores. Ignoring a checkpoint's samples: they are the only ones before a freeze (L709).

**Cost.** If a link really slows during a checkpoint, and its pages still drain at half the needed rate, the limit and the prediction follow only at the checkpoint's end.

**Test.** `CompressedRateTest.CheckpointThatDrainsPagesAtHalfTheRateKeepsIt` fails without the fix. So does `LinkRateTest.CheckpointAtOverHalfTheRateLowersTheLimitAtItsEnd`. Two more tests guard the bound.
