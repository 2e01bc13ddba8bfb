# H314: A detach that re-codes its stripes took several times its prediction

State: fixed

- **Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model) in the simulator: 11.3 s for one of ten nodes,
  where 2.6 s were predicted.
- **Cause.** The prediction counted only the writes. A re-coding also reads each stripe three times: for the data fragments, and for each parity.
- **Fix.** It counts those reads, on the busiest disk and on one holder's link.
- **Result.** For 12 MB on 4 to 16 nodes, the prediction is 1.1 to 1.9 times the real time. For 57 MB on disks of 1 MB/s it is 0.7 to 1.6 times,
  so it is an estimate and no upper bound.
- **Cost.** None.
- **Test.** sim/detach_prediction_test.cc.
