# H315: A freeze that loses two disks of a small cluster takes longer than predicted

State: fixed

- **Found by** an independent tester (a model) as a lead: 36.7 s with a failed disk of the leader and a dead node, where 18 s were predicted.
  A developer (a model) reproduced it in the simulator: 35.6 s against 18.2 s, on six nodes with a deadline of 45 s.
- **Cause.** Four disks store 2+2 stripes where six stored 4+2, which halves the rate. The factor is about 2.9 for five nodes, 1.6 for eight, and
  at most 1.3 for 12 or 24.
- **Fix.** One prediction that assumed the faults would be two or three times too high for every other freeze. So the status has a second,
  `predicted_degraded_freeze_seconds`.
- **The deadline holds.** The dirty bound covers the loss of two holders. At its limit, each of these freezes met deadlines of 30 s and 45 s, on five
  to eight nodes.
- **Test.** `DegradedFlushTest` in sim/freeze_prediction_test.cc.
