# Reclaiming disk space, holding jobs, and memory

## Problem
Stripes are immutable and shared by cuts, and a page's location moves with its ownership. No node knows alone whether
a stripe is still needed. Space must come back while a job is in a long step with checkpoints off, and running out of
it must never cost the last cut.

## Prior work
Log-structured file systems (Rosenblum and Ousterhout) rewrite the live blocks of sparse segments; owners do that for
sparse stripes. The tracing collector with a stop-the-world root scan is the other half. Both are cited from memory.

## Options
| Option | Verdict |
|---|---|
| Reference counts on stripes | Rejected without a trial. Each overwrite and each expired cut would be a durable update on ten holders, and a power cut would need a recount, which is a mark. |
| Freeing everything older than the oldest cut | Rejected: an unchanged page stays in its first stripe for ever. |
| Mark and sweep, with roots listed at a stop point that halts only transfers | Chosen. Local writes continue, and nothing about it needs to be durable. |

With 64 MiB disks and 16 MiB of memory a node, checkpoints off and one cut retained, one writer pushed 512 MiB through
4 nodes in 11.3 s, and its longest write took 0.35 s (one run, load average about 35).

Skipping an unreadable retained cut during the mark was written and removed. It would free the intact pages of a cut
whose disks an operator might still bring back. The sweep fails instead, and under pressure the cut before the last
expires anyway.

Sweeps still wait for a checkpoint's flush. Running beside it would make every capture a further set of roots. The
flush has its space reserved, so the wait cannot deadlock under the quota.

## Disks full of sparse stripes
Four clients of 32 threads wrote random pages of 80 MiB, on 8 disks of 64 MiB with a checkpoint every 500 ms. After 4 s
every limit was 0, for good: compaction dirties the pages that it moves, so it needed the credit that it was to free.

Writers now stop at 85% of a disk and compaction at 90%. It takes whole stripes, the sparsest first, so that the next
cut frees them. Above five sixths, a holder rewrites a segment for 1/64 of garbage. Writeback no longer starts for lack
of space, which it cannot end: it produced stripes of a few pages, at up to three times the size.

Compacting without dirtying, from stripe to stripe, would need no credit. It was not built: it changes locations under
loads in flight. The old stripes still return only after the next cut, if the last one holds them.

Progress is not guaranteed on very small disks. In the simulator, with 6 MB in use on each disk and stripes two-thirds
live, manifests and batch headers took all that a round gained. With 28 MB the writers resumed.

## A real ENOSPC
The first test filled each node's tmpfs from outside. The store behaved, but the cluster lost its leader, and so its
sweeps and its reports: etcd cannot run without free space. Controllers now hold a 2 MiB file and delete it when the
disk fills. In one run each, a 3-node cluster then kept its leader through the first fill and named the full disks,
and a 1-node cluster lost it at the first fill. A filler that takes the reserve too always wins. In every case the
cluster formed a new ensemble once the filler was removed, with its memory and its cuts intact.

## Holding jobs for a checkpoint
Holding every job until all have stopped stalls them for half the deadline if one has a long step. Releasing all and
retrying would miss that job's rare boundary. So after 0.5 s the hold narrows to the jobs that are still running; the
last of them stays held, and the procedure repeats for the rest. The worst wait is the sum of the step lengths
instead of their maximum. A freeze holds all jobs at once, since only its time matters.

## Memory
| Node with `--memory 16MiB`, paging 64 MiB, then a checkpoint | Peak resident size, without frames |
|---|---|
| Aligned `operator new` (glibc 2.36) | 109 MiB |
| The same with a fixed mmap threshold of 128 KiB | 32 MiB, but sequential scans took 1.3x to 1.7x as long |
| Padded `operator new` (chosen) | 36 MiB |
| Padded, with one malloc arena | 30 MiB |

etcd reached 700 MiB after 10,000 writes of 50 KiB ([etcd.md](etcd.md)), and no flag bounds that. The leader now
replaces the ensemble after writing 8 MiB to it, with the code that changes controllers.

## Growth over many checkpoints
6 nodes, 1,200 checkpoints, anonymous memory of the largest process:

| | Cause | Before | Change |
|---|---|---|---|
| Disks | None: stripes and segments take about 80 checkpoints to reach their steady sparsity | 123 MiB, then 186 to 199 | None |
| Node | Free memory at the ends of the worker threads' arenas | 26 to 43 MiB, and never less | One arena, and `malloc_trim` every 2 s |
| etcd | The Raft log, doubled by Go's collector | 37 to 78 MiB | `GOGC=25` and a new ensemble after 8 MiB: 18 to 33 MiB, then 19 again |

`malloc_trim` alone left an idle node at 23 MiB, and with one arena at 3. A fixed trim threshold gave 11, but applies to every
`free`. A smaller limit for the ensemble was rejected, because two run at once during a replacement.

## A freeze on nearly full disks
`detach_under_load.py waves --nodes 256 --disk-size 16MiB --mebibytes 36` leaves the disks that stay about 75% full once the dirty
pages are written. Its freeze, which had completed on 88323dd, did not end within 120 s in two runs of two on 16f8040: every disk was
full, with 97 and 179 MB still dirty, and `floe status` said `protected`. No sweep can begin while a freeze holds the stop point.

| Change | Result |
|---|---|
| Sweep before the freeze if the dirty pages do not fit | No gain: they fitted when it began. |
| Compaction does not yield to the flush on a disk that is 75% full | No gain in the scripted case. |
| **Kept:** a flush that has stood still for 2 s, and does not fit, releases its stop point and starts again after a sweep | The freeze completed, in under 90 s, in one run of one. |

**Left open then, and solved in [space-reservation.md](space-reservation.md).** That is a remedy and not the cause. Writers seem to narrow their stripes around full disks, which takes up to three bytes
of disk for each one, where the reservation assumes 1.25. With a delay of 450 ms in place of 250, the scripted test
`FreezeWhoseReservedSpaceIsGoneExpiresThePreviousCut` still fails: three disks fill while two have room. Whether a change to the
relays or the stragglers made this more likely was not bisected.

## Running out of stripe ids

A writer that has used half its ids asks for a sweep, which begins an epoch. From epoch 2^31 on, each stop point but an alarm's waits 1 s, so the remaining epochs last for decades.
