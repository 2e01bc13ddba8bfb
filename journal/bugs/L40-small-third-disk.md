# L40: A small disk among three holders made every freeze fail

State: fixed

Found by an independent tester (a model). A death, a join or a detach left two large disks and a small one. The status said
`PROTECTED`, and no flush fit.

**Cause.** A stripe needs three disks while its layout has three nodes. The credit assumed that the emptiest disks would do,
a join checked nothing, and a detach added capacities.

**Fix.** The leader excludes such a disk from the placement map (`leader/disk_excluder`), so the map reports the true
redundancy. A detach measures the room that stripes can use. Limiting the credit to the smallest survivor was rejected: one
small disk would then stall a healthy cluster.

**Cost.** A member has a new field. A cluster may stay on two disks, and says `UNPROTECTED`. An exclusion at the alarm takes
about 1.5 s of the deadline.

**Test.** Five tests of `sim/unequal_disks_test.cc`, from `AlarmFreezesAlthoughADeathLeavesASmallThirdDisk` on.

**Regression.** An independent tester (a model) found that a small third disk never returned if the cuts would fill over half of it,
and that a rebuild could exclude two wiped disks that had room. A second or third holder needs room for one replica only.
`SmallThirdDiskReturnsWithRoomForOneReplica` shows the return. The rebuild's case is rare, and has no test of its own.
