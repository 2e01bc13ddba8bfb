# L77: Leaving nodes that rebooted with their disks failed an alarm's freeze

State: fixed

- **Found by** an independent tester (a model). Six idle nodes of 32 rebooted while their detach was copying fragments.
- **Cause.** A drop readmitted only active nodes, so six intact disks counted as missing.
- **Fix.** A drop also readmits a leaving node, and makes it active. Its detach fails, and says that the node has restarted.
- **Cost.** The operator repeats the detach.
- **Tests.** `ThreeLeavingNodesRebootWithTheirDisks` in `sim/disk_outage_test.cc`.
