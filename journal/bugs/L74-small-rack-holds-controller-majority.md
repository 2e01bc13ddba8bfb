# L74: A small rack held three of the five controllers

State: fixed

- **Found by** an independent tester (a model). Of 24 nodes in two racks, the idle rack of three died at an alarm, and no freeze
  completed.
- **Cause.** Controllers were spread evenly over the racks, whatever their sizes, and the leader's rack won the tie.
- **Fix.** Only a largest rack gets a majority of the controllers.
- **Cost.** None.
- **Tests.** `SmallRackGetsNoMajority` in `sim/controller_outage_test.cc`.
