# W920: Jobs resumed after a power-on although the UPS counted as empty

State: fixed

- **Found by:** Seeds 7003664 and 7007955 at 81981bc8.
- **What happened:** A UPS with no runtime or charge [counts as empty](L51-drained-ups-forgotten.md) after an outage with a halt. The jobs resumed at the power-on, and the next outage gave them 1 s, so it cut them inside a step.
- **Cause:** A thaw waits for half a recharge, but a power-on did not.
- **Fix:** A tracker that starts with less than half of its reserve counts as recovering. The power-on then freezes the running jobs before their first step, and the usual thaw follows.
- **Cost:** With such a UPS, jobs resume up to five deadlines after the power-on, or at `floe thaw`.
- **Test:** `FreezeEvidenceTest.JobsWaitAfterAPowerOnUntilAnUnmeasuredUpsHasRecharged`.
