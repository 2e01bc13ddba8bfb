# H15: A detach left a region unwritable

State: fixed

Found by an independent tester (a model). Three of six nodes detached before a region was written, and its writer stalled for
good.

**Cause.** The detach counted only written pages.

**Fix.** It also needs the capacity with which all regions can be rewritten.

**Cost.** Large, mostly unwritten regions can bar a detach.

**Test.** `UnequalDisks.DetachLeavesRoomForAnUnwrittenRegion` in `sim/unequal_disks_test.cc`.
