# L76: Nodes behind one uplink each get credit for all of it

State: open

**Found by** an independent tester (a model). Five writers of one rack missed the deadline under `PROTECTED`, with no fault.

**Cause.** A node keeps the highest of its short probes, which may run alone or reach only its own rack. The leader sums these
rates.

**Proposed fix.** Measure each rack's total rate to the others, and limit the sum of its credit by that. Not tried yet.

**Test.** `test_writers_behind_one_uplink_share_its_rate`, an expected failure.
