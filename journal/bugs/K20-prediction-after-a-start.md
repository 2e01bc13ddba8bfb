# K20: `predicted_freeze_seconds` was over 100 s just after a node had started

State: not seen

**Found by** the fault campaign, for a few MB of dirty pages. The suspected cause was that a node with no measured rate counts as 1 B/s.

**What was tried.** That is not the cause in today's code: a node reports a rate of 0 only while it has no bytes to flush. On real
processes the prediction stayed under 0.6 s through restarts, crashes and joins, the leader's included.

**Test.** `StartingNodesDoNotInflateThePrediction` in `sim/link_rate_test.cc` samples it every 5 ms through a join, a restart and an
election.
