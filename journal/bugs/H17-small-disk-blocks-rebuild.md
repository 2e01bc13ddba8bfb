# H17: One small disk blocked a rebuild

State: fixed

Found by an independent tester (a model). A rebuild stopped at 97% with the large disks 7% full.

**Cause.** A lost fragment's new holder is chosen by a hash alone.

**Fix.** A node reports that it has refused a migration for space. If it is small and the others have room, the leader
excludes it (L40).

**Cost.** Its own fragments move too, and its space is unused until it could take twice the mean share.

**Test.** `UnequalDisks.RebuildOmitsASmallDisk` in `sim/unequal_disks_test.cc`.
