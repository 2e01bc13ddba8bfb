# H397: Prediction stops above 32 barriers a step

State: open

- **Found by** an independent tester (a model). With more than 32 barriers in a step, accesses took 50 times as long.
- **Cause, by reading.** `CopyPatterns::record_fetch` learns no period above `kMaxPeriod`, which is 64 phases.
- **Open.** No fix was tried, and there is no test.
