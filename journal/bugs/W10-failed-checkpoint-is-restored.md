# W10: A checkpoint that reported failure was restored

State: fixed

- **Found by** an independent tester (a model). The leader died between its commit and its reply.
- **Cause.** The reply was that of the successor's attempt.
- **Fix.** A repeated attempt that fails reports `unknown` if a cut has completed since the request was made.
- **Cost.** None.
- **Tests.** `CommittedCheckpointIsNotReportedAsFailed` in `sim/request_test.cc`.
