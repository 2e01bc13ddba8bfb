# L47: Laptops that left together ran out of battery

State: fixed

**Found by** an independent tester (a model). Eight laptops with rewriting clients ran low at once. Each detach timed out, was
withdrawn, and began again with half of the time.

**Cause.** Each laptop planned its dirty limit and the start of its detach as if it had all the disks.

**Fix.** The heartbeat carries the cluster's rate divided by the battery nodes that have dirty pages. A laptop plans with that
share.

**Cost.** Discharging laptops that write together get lower limits, and leave earlier.

**Test.** `LowBatteryContentionTest.LaptopsThatRunLowTogetherAllLeaveInTime`. [L918](L918-laptops-miss-their-detaches.md) was a second cause.
