# Reading back after a restore

With two disks lost, 256 nodes read evenly spread data back in 1.84 times the roofline of 1.57 s, and scattered pages in 1.68 times
theirs. The target is 1.25. A trace of every fragment read, by holder and reader, gave four causes.

1. **The benchmark.** Python forked the 256 readers in turn, which took 0.9 to 1.1 s for even data. For scattered pages it took
   1.6 s, more than their roofline. Shells that are forked before the power-on now execute the readers together. That exposed the
   fourth cause, which the staggered start had hidden. The roofline is unchanged.
2. **The rebuild.** It queues all its reads, a second of the set's disk time, before the first reader starts. A destination yielded
   only while it was itself reading.
3. **Uneven disks.** A disk's share of data fragments, as opposed to parity, is random. A degraded read also asked for parity only
   after the other fragments had arrived.
4. **Priority inversion.** A writer's prefetch takes about 100 pages beyond its range, so each reader's first pages belong to its
   neighbour. They were at the end of that neighbour's read-ahead. Whole sets were idle for 0.5 s or more, waiting for other sets.

## Options

Seconds until the last reader has exited, on a machine at a load average of 45 to 170. Each figure is one run.

| 32 nodes, both sets degraded | Seconds |
|---|---|
| Before | 2.45 |
| Before, after the rebuild has ended | 2.01 |
| Fair queues, a background class, and whole stripes from the least loaded holders | 2.00, 2.19, 1.90 |
| The same without the queues | 2.41, 2.15 |
| Without the background class | 2.18, 2.43 |
| Without the separate path for whole stripes | 2.59, 2.45 |
| With that path, but avoiding only the lost holders | 2.01, 2.06 |

So the choice by load has no gain of its own that these runs can show. The rebuild as one reader among equals took 2.72 s, in a run
whose readers started 0.9 s late. A fixed 1/32 was chosen over a weight, since it does not fall with the number of readers.

| 256 nodes, even | Seconds |
|---|---|
| Before, with the staggered start | 2.53 |
| The three changes, with the staggered start | 2.29 |
| With a simultaneous start | 2.56 |
| A queue of their own for partial reads, and read-ahead that starts before the fault is resolved | 2.37, 2.26 |
| The owner expedites the stripe for which another node waits | 1.90, 1.97 |
| The same without the early read-ahead, which was then dropped | 1.97 |
| And without the queue for partial reads | 2.00 |

A second read of the awaited pages was rejected by calculation: it would add a tenth to the bytes. With one reader of 1 GiB and no
limiters, the new code took 3.24, 2.64, 2.78 and 2.47 s, and the old 2.61, 3.98, 3.47 and 2.98.

## Compaction during a reload

In the reload of 85 GB on 16 separate machines, each disk read 117 to 137 MB/s of its 150, and also wrote 45. The rebuild had barely begun, so those writes were the compaction of the sweep that
follows a restore, and it took a third of the reads. It now pauses while tasks' reads continue, for up to a minute, if half of the disk is free. A limit is needed since the next sweep waits for this one.
The gain has not been measured by itself: a local cluster with one cut before the freeze showed none.

`recovery.py --event power-on --nodes 12 --tasks 12 --disk-rate 30`, on 8 cores, is at full speed after 3.3 to 3.4 s, for disks that need 1.75 s. The restore takes 1.2 to 1.4 s of that, and the reload 1.1 to 1.2 times the disks' time.
With `--disk-rate 10` it takes 6.6 to 6.8 s in three runs, 1.25 times the disks' 5.35 s, and with 150 MB/s 2.1 to 2.2 s for 0.36 s. So **1.3 times in all is missed for short reloads**. The restore waits for etcd and then for the link probes and their verification, which took 3.3 s on the 16 machines while the disks were idle. A reload beside
the probes would lower the rates from which the dirty limits come, so it was not tried.

## Open

- Even data has no margin. A set that lost a disk has 15 for 16 readers, and reads 3% more than their data because of partial degraded
  reads: 1.72 s. Starting 256 processes and their links adds 0.1 to 0.2 s, and more on a busy machine.
- Scattered pages take 1.45 to 1.51 times the roofline at 256 nodes, but 1.16 at 64 and 1.11 at 32. The nodes and readers need 40 to 54
  core-seconds, of which 32 cores have 44 within the roofline. The profile is flat, apart from `sched_yield` and `epoll_wait`. Three
  quarters of the pages read are untouched, and come from their homes in requests of 4 pages.
