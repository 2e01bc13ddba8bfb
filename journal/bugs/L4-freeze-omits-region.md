# L4: A completed freeze lacked an acknowledged region

State: fixed

- **Found by** an independent tester (a model). A client created regions while `floe freeze` ran, with no fault.
- **Cause.** The cut copied the regions while a creation that preceded the stop point was still committing.
- **Fix.** The capture waits for the queued updates of the record.
- **Cost.** A stop point lasts until a commit in progress has ended.
- **Tests.** `FreezeHoldsEveryAcknowledgedRegion` in `sim/request_test.cc`.
