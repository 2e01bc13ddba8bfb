# H47: One writer filled its own holder set

State: fixed

Found by an independent tester (a model). In a cluster that was 30% full, the importer's set was 90% full, so neither a
rebuild nor a detach ended.

**Cause.** The penalty of a full disk was a few fragment times, less than the cost of another set. A detach divided the
migrated bytes among all sets.

**Fix.** A set's cost grows from half full on, whatever its disks' speed, and above 65% every set competes. A detach is
checked for each set. Nothing moves stripes out of a set that is already full.

**Cost.** Writers on well-filled clusters open links to more sets.

**Test.** `UnequalDisks.OneWriterLeavesItsSetRoomForARebuild` in `sim/unequal_disks_test.cc`.
