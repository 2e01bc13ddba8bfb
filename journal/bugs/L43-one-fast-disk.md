# L43: Above 12 nodes, one fast disk inflated every dirty limit

State: fixed

**Found by** an independent tester (a model). With 12 disks of 1 MB/s, one of 100 MB/s and a deadline of 20 s, the status said
`PROTECTED`, and no freeze completed.

**Causes.** The leader summed the disks' rates, although a disk takes at most one fragment of a stripe. The writers had the same
mistake: the fast disk raised the mean rate so far that every other disk counted as slow, and stripes narrowed to 1+2.

**Fix.** The leader limits each holder set by `compute_set_rate`, which the writers already used. A writer compares a disk with the
lesser of the mean and the median rate.

**What failed.** The leader's half alone passed on real processes, where the slow disks were near the threshold. The
simulator test then still missed its deadline, which showed the writers' half.

**Cost.** Clusters with mixed disks get lower dirty limits.

**Test.** `FlushContentionTest.OneFastDiskDoesNotInflateTheDirtyLimits` in `sim/flush_contention_test.cc`.
