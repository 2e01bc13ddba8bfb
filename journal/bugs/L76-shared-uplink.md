# L76: Nodes behind one uplink each got credit for all of it

State: fixed

**Found by** an independent tester (a model). Five writers of one rack missed the deadline under `PROTECTED`, with no fault.

**Cause.** A node kept the highest of its short probes, which may run alone or reach only its own rack. The leader sums these
rates.

**Fix.** Nodes verify their rates together, with a sustained transfer to all holders of their sets: all nodes at a restore, and the
hot ones whenever a limit has grown. A node that falls short takes its share as its rate. This needs no rack names.

The first version let one stalled peer lower a writer's limit for good, as another tester (a model) found. So the slowest peer is left
out, and a throttled node verifies again (`ThrottledWriterRegainsItsLimitAfterASlowVerification`). Page transfers inside a
rack also counted as bandwidth of its uplink, so they only keep a rate that was verified without them
(`PageTransfersInsideTheRackDoNotHideIt`).

**Rejected.** A limit for each named rack: a bottleneck need not follow the names.

**Cost.** A power-on or restore takes up to 0.5 s longer, or about 2 s behind such an uplink. It is negligible where memory, and not
the link, limits the dirty pages. A writer's first burst behind an uplink gets only its share.

**Tests.** `SharedUplinkTest` in `sim/link_rate_test.cc`, and `test_writers_behind_one_uplink_share_its_rate`.
