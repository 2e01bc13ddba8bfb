# L709: Slow checkpoints corrected neither the prediction nor the dirty limit

State: fixed

**Found by** an independent tester (a model). After two checkpoints of 27 s over a port of 0.8 MB/s, the status predicted 0.9 s, and the alarm failed.

**Cause.** A sample of the path needed a warm-up and eight more stripes. Stripes are sized for the old rate, so the whole flush had three or four.

**Fix.** `WriteWindow` also measures each period in which stripes are in flight without a gap. If one has lasted 3 s, mostly waited for the network, and stayed below
three quarters of the path rate even with its open stripes counted as sent, the writer probes its link. If the probe is slow too, the flush's rate replaces the path rate.

**Rejected.** Taking that rate without a probe. A flush of 400 KB that meets a partition of 6 s would set 70 kB/s, and throttle the job.

**Cost.** One probe of at most about a second after such a flush. A freeze does not probe. Nothing notices a slow link before the first flush over it.

**Test.** `CongestionTest.OneSlowFlushLowersTheDrainRate` fails without the fix (747 MB/s for 0.4). `InterruptedFlushDoesNotLowerTheDrainRate` guards the other side.
