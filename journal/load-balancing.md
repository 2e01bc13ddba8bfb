# Load balancing and fast moves

## Problem

On 64 separate machines the same band took 3.7 to 13.9 ms, and a job ran at the slowest machine's pace. Detaching 8 of them
stalled it for 13 s where the links need under 3 s: moved tasks faulted their pages in while the leaving nodes flushed the same
pages over the same links. A detach or a join also scattered the blocks, and every one-task job went to node 0.

## Choices

**What is measured.** With more tasks than cores, a task's wall time includes its siblings' turns, and its CPU time omits a
competing program. So the host's busy time is divided among its tasks by their CPU times.

**Slow host or heavy tasks.** One placement gives only their product. The model is a least-squares fit in logarithms: a task
that has moved gives the ratio of two hosts' speeds, and otherwise adjacent tasks are assumed to have similar work. Unequal
machines are then balanced in one move. Work that jumps exactly at a block's boundary is the worst case, and takes three.

**When to move.** A plan from earlier windows is judged on the next one, and the tasks move once the time that it would have
saved exceeds the cost of the move. This needs no guess of the job's remaining time.

| Version, in `LoadBalancerTest` | Equal hosts with 25% noise: moves in 10 min | Unequal hosts: moves in 10 min after settling | A move that triples the step time: windows spent there |
|---|---|---|---|
| That rule alone | 13 | 5 | 44% |
| With a margin for the variance of the gain | 0 | 0 | |
| And an undo that ignores the backoff | | | under 1% |

The wrong guesses: judging on fresh data does not suffice, since the maximum over 64 noisy hosts varies by more than a cheap
move costs; and a backoff that also delays the undo leaves the job in the bad placement half of the time.

**Other jobs.** A home surveys the hosts under a lock that expires. Without the lock, the jobs of a detached node would all see
the same idle node. A ledger at one node would need refreshing and recovery; the survey needs neither.

**Limits.** The first version kept a joining node empty, because its dirty limit is 64 pages until its link has been measured.
A node now reports that limit only once it is known.

**Streaming.** The old host knows a task's pages from its faults, and the new host prefetches them with ordinary requests, so
the page protocol is unchanged. A fault maps up to 128 pages beyond a band's end, so a page belongs to the nearest write fault at
or below it. Read-only pages change owner too: a detach drops every copy of the leaving node's pages.

## Results

The machine had a load average of about 50 on 32 cores, so the real runs (one each, at raised priority) are only indications.

| Case | Result |
|---|---|
| Simulator: 64 one-core machines of speeds 1 to 3, 512 tasks, 2.5 ms round trip | Steps take 0.70 of the unbalanced time with the barrier, and 0.61 with neighbours |
| Simulator: one of 5 machines at half speed, 40 tasks | 0.60 and 0.61 |
| Simulator: detach of one of 8 machines, 64 MiB at 340 MB/s, 2.5 ms round trip | The longest step takes 0.225 s, 1.14x the link's time. Processes start instantly there. |
| `bench/balance.py --nodes 4 --steps 800`, against MPI, moves included | `uneven` 1.62x with 2 moves; `slow-node` 1.91x with 1 |
| `bench/balance.py --nodes 4 --cases detach`, 256 MiB at 340 MB/s | Stall 0.91 s, 1.15x the link's time |

The detach target is missed on separate machines. Detaching two adjacent ones of 16, with 1.9 GB of floe-ocean each, stalled the job
for 11.7 s in one run, 2.1 times the 5.6 s that a link of 340 MB/s needs. This was not profiled. One thread of those machines
allocates fresh memory at only 200 to 240 MB/s, and contiguous blocks send most of a leaving node's pages to one receiver.

## Cores

A task must start inside its share of the cores, because OpenMP reads its affinity once. The node's threads allocate the
frames, so first touch does not place them. A memory policy on the frame file would miss streamed and prefetched pages, so the node
calls `migrate_pages` on each bound task. That call has not run on a machine with several NUMA nodes.

## Three dimensions, and more tasks than cores

`balance.py --cases uneven-3d` has 64 tasks on 8 cores, beside MPI's 8 equal bands. A quarter of the rows cost 6 to 9 times as much. Each figure is from three runs on a Xeon
virtual machine, after the two or three moves of the first 15 s. Perfect balance follows from MPI's times with and without that work.

| Case | Relative to MPI | Perfect balance | Target |
|---|---|---|---|
| 25 substeps, 8 nodes | **1.80 (1.69 to 1.93; 1.62 in a later run): missed** | 2.7 | 2.0 |
| 25 substeps, 2 nodes of 4 cores | **1.95 (1.89 to 2.06): missed** | 2.7 | 2.0 |
| 3 substeps, as with wide halos; 8 nodes | 2.35 (2.27 to 2.48) | 3.0 | 2.0 |

The placement is the best one: 3 heavy tasks on a node, or 16 to 19 light ones. But a step takes the slowest node's time in each phase. The heavy nodes need 50 ms for
the levels, and the light ones then 19 ms for the substeps. With 16 tasks on a core, a substep costs each 25 us of computation and 30 us for the switch and the exchange,
all with cold caches: no function of those has 5% of the profile. [Sleeping and `SCHED_BATCH`](halo-exchange.md#the-first-profile) gave 12.6 to 13.2 steps/s in place of 13.7.

The model took 5 to 8 tasks on 4 cores as equally slow. With equal total work on 8 cores and steps of 1 to 100 ms, one run each, 10 tasks ran at 0.74 to 1.05 times the
speed of 16, where it predicted 0.63, and 12 tasks at 0.86 to 0.92, against 0.75. The factor is now a third of the way from the tasks per core to the next integer.

## Moving few tasks

With 2 TB, [867 of 950 tasks moved](where-the-time-goes.md#what-the-restore-found) to replace 6, since each host had one contiguous block.

Wrong guess: the barrier tree and the reductions rely on contiguous blocks. The record has a node for each task, an assignment has any number of
ranges, the barrier tree is over hosts, and the reduction tree is over task indexes. So no stored format changed. Only the planner assumed it, and the list of hosts
that check a move's program files.

| Question | Chosen | Rejected |
|---|---|---|
| A host leaves | Only its tasks move, the heaviest first, each to the best host. The destinations are then permuted into consecutive runs, if the limits allow. | Recomputing all shares, by reasoning: it would undo a balanced placement. |
| A host joins | It takes tasks from the busiest hosts, first those that are alone in their run. A host that returns thus tends to get its tasks back. | Taking none while each task has a core, by reasoning: a join also adds memory and flush rate. |
| Balancing | Single moves compete with the shift of all boundaries, which needs up to 15% more gain, in proportion to the tasks that it moves. Contiguous blocks are given up only if that halves the moves and at most doubles the boundaries. | The same without the bound on boundaries. With a quarter of the tasks heavy, `LoadBalancerTest` then moved again after it had settled. |
| MPI jobs | They keep contiguous blocks. | Only consecutive ranks share memory, and each run of them unpacks its own copy of the shared restart files. Not tried. |

`bench/recovery.py --nodes 12 --tasks 23 --lost-node 1`, with 2.4 GB, on 8 cores of a busy machine, old and new alternately. Seconds from the node timeout until full speed, and
in parentheses the part after the restore:

| Links; disks, MB/s | Contiguous blocks | Only the lost tasks move | Also no preload of the lost node's pages, rejected |
|---|---|---|---|
| 50; 30 | 6.24, 7.16, 8.84 (5.0 to 7.4) | 3.53, 3.55, 3.39 (1.9 to 2.0) | 5.94, 4.69, against 3.34, 3.68 |
| 1,250; 150 | 2.74, 4.61, 4.64 (2.1 to 2.2) | 2.21, 4.23, 2.64 (1.6 to 1.8) | 1.97, 1.93, against 2.25, 1.88 |

In the first row, a moved task's 105 MB take 2.1 s on its link, since adopters send their pages uncompressed. The last column let the new host load them
from the disks instead. That was slower, probably since those reads start later, behind the survivors' preloads.

A detach in `balance.py --nodes 6 --task-size 64` moves two tasks either way, and stalled for 1.21 to 1.40 times the link's time before, and 1.27 to 1.73 after, in three runs each.
The speed of a job whose placement has many boundaries is not measured. Nothing restores contiguous blocks, unless that shortens the predicted step.

**Disturbed windows.** One window during a checkpoint had put 25 GB on machines of 12 GiB. Each survey now says how long ago its node flushed for a cut,
preloaded, or fetched a moved task's pages, and the home discards a window that any of these overlaps. A job whose cuts leave no two steps between them is thus never balanced.
A rebuild and a scrub still count as ordinary load. Without valid page limits, a placement also gives a host at most one task beyond its share.

**What remains of a recovery,** from the samples of [the destroyed machine among 16](where-the-time-goes.md#on-16-machines-at-e5009f1a), in seconds after the node timeout:

| Seconds | A host whose tasks stayed | A host of moved tasks |
|---|---|---|
| 2 to 9 | Fills 5.7 GB of frames, with 2.3 cores | The same, for its former tasks |
| 9 to 19 | Its tasks still wait in page faults, while the node uses one core. This is probably the event loop, which maps the pages. | Exchanges pages with its neighbours |
| 19 to 40 | Idle | Receives them from the old hosts' memory, at 100 to 190 MB/s |

The last row shrinks to the pages of the lost tasks. The first two are now the limit, and were not changed. The disks' second pass began at 19 s, when the
rebuild ended, so it is probably the sweep. One of the last hosts had almost no such reads, and was as slow.

## Details moved from docs/placement.md

The manual keeps the rules. These are their edge cases and mechanisms, under the headings that they had there.

### When tasks are placed

| Event | Placement |
|---|---|
| A job starts | In proportion to the nodes' cores. Free cores come first, and ties go to the node with the fewest tasks of other jobs. Each node of `--on` gets one task before any gets two. |
| A node detaches, or is absent from a restore | The same. With more tasks than cores, it is weighted by measured speed and work, as far as memory allows. Boundaries shift minimally. |
| A node joins | The same, for a job that was started without `--on`. |
| A resume or a power-on with the same nodes | Unchanged |
| The load is uneven | The boundaries shift, unless the job was started with `--no-balance`, or `--on` names a node for each task. |

### Moves

Meanwhile the pages that a moved task uses stream from its old node's memory. The job also waits for them, until the rest would take under a
twentieth of the deadline, so that an alarm finds it at a boundary. A leaving node streams for at most a third of the
deadline, or of the time left for its detach. The new nodes then fetch the rest by themselves.

### Cores

If a share lies in one NUMA node, the pages that only that task maps are migrated there: 0.5 s after the shares have
changed, and then at doubling intervals of up to 10 minutes.
