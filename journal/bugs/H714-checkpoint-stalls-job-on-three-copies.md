# H714: On disks of three copies, the second checkpoint slowed a job 25-fold for good

State: partly fixed

**Found by** an independent tester (a model). A job that rewrote its memory in steps of 1 s took 25 to 29 s for each after its second checkpoint.

**Cause.** The credit fell with the free space, also when that was short only until the next sweep. A credit below the working set forces writeback.
The next step made that garbage, which kept the disks full and the credit low. A thaw, or the end of a pin, led to the same state.

**Fix.** While a checkpoint flushes or a sweep may help, the working sets keep their credit, and only the space limit stops their writers, which forces
no writeback. A stalled writer starts a sweep. After one that frees nothing, the credit falls as before, and the next attempt follows after nine times the wait.
The cut before the last expires early if jobs would otherwise wait during the next checkpoint. With little room, an alarm defers the hosts' early flush
for three tenths of its time, since that flush would fill the disks in the same way.

| Copies | Steps in 125 s, before | Longest | After | Longest |
|---|---|---|---|---|
| 3.0 | 58 | 46.6 s | 107 | 6.8 s |
| 3.6 | 59 | 34.7 s | 106 | 7.9 s |
| 4.0 | 95 | 22.4 s | 124 | 1.1 s |

These are simulated, with a checkpoint of 5.5 s every 25 s.

**What is left.** At the end of a checkpoint the disks hold two cuts, and must have room for the dirty pages: three copies, in 85% of the 15/16 that
compaction leaves. So below 3.8 copies, a job that rewrites everything waits for the flush. [H976](H976-alarm-late-in-checkpoint-on-three-copies.md) was an alarm during that wait.

**Second round.** An independent tester (a model) ran 4 real nodes with disks of 64 MiB and 20 MB/s, and a job that rewrites 34.4 MiB
in each step of 100 ms, which is 3.7 copies. After the second or third checkpoint it stayed at 0.3 of 9.7 steps/s in 4 of 5 runs. A trace of each grant showed four causes.

| Cause | Fix |
|---|---|
| The kept credit followed the working set, which a checkpoint's flush lowers to 0. The next step then overflowed it. | It follows the peak while a cut runs or writers are stalled. |
| A sweep just after a useful one freed nothing, since the writers had not yet used that space. It counted as futile. | A wait is futile once neither the used space nor the dirty pages have changed for three heartbeats. |
| The space was divided by the grants, which shift. A node above its new part kept its pages while the others filled theirs, so the sum exceeded the room for narrow stripes, and the credit fell. | The other nodes' parts leave out such an excess. |
| With few holders that room stops the writers while the disks count as empty, so no sparse stripe was compacted. | A wait with no progress counts as exhausted space. |

With the first two fixes, 1 of 4 real runs stayed slow. With all four, 4 of 4 kept 9.3 steps/s through seven checkpoints.

**Rejected.** Counting the running checkpoint's stripes as free: an alarm would then need a sweep, which a dead node blocks. Keeping the credit only from a
checkpoint to its sweep, which was the first fix: the job still fell into the slow state after a thaw. Keeping it for plain clients too:
their pages then stay dirty, and the freeze of `FreezeFitsAlthoughTwoDisksBecomeSlow`, whose disks slow down tenfold, missed its deadline.

**Test.** `RewritingJob`, `ShortStepJob`, and `FlushSpace.WriterThatNoSweepHelpsWritesBack` for the opposite case.
