# H1010: Compression kept a lowered drain rate low for good

State: fixed

**Found by** a developer (a model), in tracing why hosts of the 2 TB job stayed throttled.

**Cause.** A sample of the path counts stored bytes. A writer that waits for its processor stores its pages divided by their compression ratio, however fast its link is. So once its rate had fallen,
its own stripes confirmed that rate, and no probe could override them.

**Fix.** If stripes compress and do not queue, they give a range: from their stored rate to the rate of their pages, but at most what the dirty pages need. A probe beside them chooses within it.
So the link has carried the chosen rate, and the processor has prepared it.

**Rejected.** The rate of the pages without a probe: the bound would count on compression. A probe that starts with small messages: behind a queue of 0.5 s it measured 0.45 MB/s on a link of 3.

**Cost.** While such a writer is below the rate that it needs, a probe of half a second every 5 s. The interval doubles, up to 80 s, while probes find nothing. A freeze does not probe.

**Test.** `CompressedRateTest.LoweredRateRecoversWithTheLink` fails without the fix (5.3 MB/s for 10). `RateDoesNotCountOnCompression` and `RateDoesNotExceedWhatTheProcessorHasShown` guard the bound.
