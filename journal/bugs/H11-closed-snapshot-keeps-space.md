# H11: A closed snapshot kept its disk space

State: fixed

- **Found by** an independent tester (a model). Its client ended during a partition of 70 s.
- **Cause.** The node gave up on the release after 60 s.
- **Fix.** It repeats the release for as long as it takes part in the generation.
- **Cost.** None.
- **Tests.** `ExportIsReleasedAfterALongPartition` in `sim/request_test.cc`.
