# W26: `verify` called a cut that expired meanwhile "not restorable"

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** With a short checkpoint interval, it listed missing fragments on every node.
- **Cause:** A sweep freed the stripes of the expired cut.
- **Fix:** Sweeps keep the cut of a running verification unless space is short. If an expired cut has any problem, the result is
  an error that names the expiry.
- **Cost:** The space of one more cut during a verification.
- **Test:** `VerificationOutlastsTheExpiryOfItsCut` in `sim/failed_disk_test.cc`.
