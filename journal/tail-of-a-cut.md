# The tail of a cut

## Problem

With 2 TB on 330 machines, half of the disks had finished an alarm's flush 8.4 s after the end of the step, for a limit of 8.0 s. The last needed 15.7 s, and in a checkpoint
the tail was 14 s. No log said why. Now each node logs its part of a cut and the statistics of its stripes, and the leader logs its phases.

## Cause

A node is a writer and a holder. Where the processor limits the link, as with TLS and a tunnel on three cores, receiving a fragment costs about as much as sending one.
A starved node's disk is as fast as any, so it got a full share of fragments, and those took half of its processor. It wrote most of its own pages after the others had finished.

The first traced run, on 36 machines, showed it in a checkpoint. Node 26 was about half as fast as the others, which finished after 12.8 s.

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| MB that node 26 stored | 29 | 44 | 34 | 68 | 67 | 69 | 45 | 49 | 31 | 35 | 44 | 25 | 101 | 150 | 166 |

A second cause is the write window. With fast syncs, a window above 16 MiB shrinks once stripes take 2.5 batches, about 150 ms. The healthy writers keep the disks' queues at just that length,
so a node that needs 100 ms more for its own stages was held at 16 MiB, however far behind it was.

**Wrong guess:** that the disks idle for a third of the flush. That figure was a mean over the tail. In the traced alarm they needed 9.2 s at 116 MB/s, and the flush took 10.1 s.
So the sync batches, the ramp-up and the last writers together cost a tenth. The stop and the capture took 0.15 s, and the root and the commit 0.03 s.

## Method

The simulated store had 16 nodes with 745 MB each, disks of 116 MB/s with a sync of 2.5 ms, and a round trip of 2 ms. A node's sending, receiving and capturing shared one budget of
465 MB/s ± 20%, which is the processor time that the 2 TB run had used. That alone gave a median of 8.0 s and a last node at 14.6 s.
*Uneven* has the stored sizes of the traced run, which differ 20 times for equal raw sizes. Each cell is the flush time over the disks' limit, for three seeds.

| Case | Before | Spare a lagging holder | And lengthen its latency target |
|---|---|---|---|
| One node has a third of the processor | 1.70 to 1.83 | 1.40 to 1.46 | 1.35 to 1.38 |
| Three have | 1.75 to 1.82 | 1.52 to 1.55 | 1.43 to 1.44 |
| Uneven, and a heavy writer has half | 1.39 to 1.43 | 1.24 to 1.28 | 1.18 to 1.20 |
| Uneven | 1.08 to 1.15 | 1.08 to 1.12 | 1.06 |
| Even | 1.06 to 1.08 | 1.07 to 1.12 | 1.05 |

The first row's own limit is 1.27: the starved node must still capture and send its pages. `store_benchmark 3gbe-starved1` is a simpler form of it, with 1.51, 1.29 and 1.25.

On 16 real nodes with 300 MB each and a limit of 4.7 s, one node shared its core with 12 busy loops. Alternately, a freeze took 9.1, 9.0 and 8.4 s before, and 7.1, 7.4 and 6.0 s after.
Every byte was restored without two disks. The machine was loaded, and the later build also had unrelated changes.

## Options

| Option | Result |
|---|---|
| Spare a holder that has completed a smaller fraction of its pages than its set | The full gain, but 1.05 became 1.32 for writers of unequal size. The windows equalize pending pages, so small writers are behind by design. |
| The same, only if it also has more pending pages than the mean | That cured it. Dropped by reasoning once the traces came: pages that do not compress make half of a set lag in that sense, and those writers need every disk. |
| Compare the latency of each writer's own stages | Rejected from the traces. It was 243 ms on the slow node and about 200 ms on others, since a window grows until it has a queue. |
| **Compare pending pages over the recent stored rate** | Chosen. It needs no history at the observer, and 4 bytes of the padding of a holder's status. Thresholds from 1.15 to 1.35 differed by 0.04 or less. |
| Let a lagging writer relay through busy holders | Worse in every case: 1.53 in place of 1.43 with one starved node. It saves a ninth of the node's bytes, but adds a hop to each stripe. |
| Keep relayed fragments off the writer's own disk | 0.02 or less. Dropped. |
| **A longer latency target for a writer that is behind** | Chosen, up to 400 ms, so that windows below 16 MiB and slow disks see no change. |
| A thorough codec, since the freeze waits for disks | Not built. It saves 2 to 5%, and the traced nodes had only 0.6 to 1.3 of 3 cores idle. |
| Flush while the slowest host ends its step | Not built. Half of the pages are discarded only once all tasks are at the boundary, and an early flush had [stretched the step](where-the-time-goes.md#rehearsals-on-16-machines). |

The penalty only ranks the holders of one set. So it narrows no stripe and changes no rack rule, and a set of 10 has no holder to spare.

## Cost

In the 37 older scenarios of `store_benchmark`, with one seed, the ratio changed by 0.035 or less, with three exceptions. `256-hot64-half` rose from 1.38 to 1.46, and `256-hot64` and
`256-one-full-set` fell by 0.04 and 0.06. `256-hot4` stayed at 1.018. On 256 real nodes with 8 cores of a loaded machine, that freeze took 1.037 to 1.049 rooflines before, and 1.043 to 1.053 after, in three runs each.
With a starved node the others finish 0.6 s later, since 15 disks do the work of 16.
A lagging writer has more bytes in flight, within the same buffer limit.

## What stands in the way

- The wait for the step's end, 0.6 to 3.5 s, which the slowest host sets.
- A starved node's own pages. With a third of the processor they take 10.2 s in the simulation. Moving its tasks is the only remedy.
- Noticing a lag takes about a second, in which the starved node receives 150 MB. It is not remembered from one cut to the next.
- Sets get unequal shares of the bytes that do not compress. With 160 simulated nodes the heaviest set had 1.18 to 1.22 times the mean, and the overflow brought the flush to 1.10 to 1.15.
- A starved node may choose the thorough codec, since its drain rate is low. No trace shows the effort, so that was not measured.
- `backup.py` on 40 nodes has another cause. Its backup ran at 99% of the fullest disk, which the import from one node had filled 1.27 times as much as the mean. Its restore, at 74%, was not traced.
