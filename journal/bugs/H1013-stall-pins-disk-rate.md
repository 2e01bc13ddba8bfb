# H1013: One stall at the end of a flush kept the whole cluster's dirty limit low

State: fixed

**Found by** a rehearsal on 7 overloaded machines. After a node had stalled for 2 s, the cluster's rate was 1.8 MB/s in place of 111, and stayed there.

**Cause.** The logs have no disk samples, so this is the cause that a test reproduces. One long batch sets a disk's rate until two faster samples follow (H661). None came: the flush had ended, and writers avoid a slow disk. Up to 12 holders, the slowest disk sets the cluster's rate.

**Fix.** If one stall has lowered the rate to under an eighth and no fragment waits, the holder takes those two samples with batches to a temporary file.

**Rejected.** Probing any idle disk that is slower than at its start. That would forget a device that nodes share, or one whose cache is exhausted.

**Cost.** About 0.2 s of writes after such a stall. A fragment that arrives meanwhile waits for one batch. A disk whose samples were low for longer recovers only with fragments.

**Test.** `StalledDiskTest.RateRecoversWithoutFurtherFragments` fails without the fix (0.7% of the rate). `RateStaysLowIfTheDiskDoes` guards the bound.
