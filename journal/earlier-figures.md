# Earlier figures

This was docs/performance.md at f58a96d.

Rows marked † are from an otherwise idle 32-core AMD EPYC virtual machine. Rows marked ‡ are too, but other virtual machines
contended for its host's cores during the first of their three runs, which was the slowest.

## Language bindings

`PYTHONPATH=tests /usr/bin/python3 bench/bindings/run.py`: one task on one node, where a binding's share of a call is
largest. Microseconds, median (worst) of five alternating runs, on 32 shared cores at a load average of 200; differences
under a factor of about 1.8 are noise.

| | C | C++ | Fortran | Python |
|---|---|---|---|---|
| Empty step | 47 (65) | 26 (39) | 30 (40) | 30 (68) |
| `should_yield` | 0.005 (0.006) | 0.005 (0.006) | 0.007 (0.008) | 0.075 (0.088) |
| `allreduce`, 1 value | 32 (39) | 29 (45) | 27 (30) | 28 (30) |
| `allreduce`, 8 MiB | 16,300 (19,900) | 17,500 (19,600) | 16,800 (19,100) | 13,900 (17,600) |
| `read`, 8 bytes | 23 (29) | 24 (46) | 20 (30) | 25 (27) |
| `read`, 64 MiB | 66,300 (77,100) | 44,800 (58,100) | 49,600 (51,900) | 52,600 (75,000) |
| Add 1 to 64 MiB in place | 2,560 (4,030) | 2,540 (3,950) | 2,640 (3,530) | 3,630 (4,170) |

## Freeze time and the dirty bound

Real processes with throttled disks and links, `--directory /dev/shm`, on 32 cores that other work kept at a load average of 50 to 200.

`bench/freeze.py`: 64 nodes, 3 MB/s disks, 25 MB/s links, 320 MiB dirty on 4 nodes. Three freezes took 3.68 to 3.75 s from the
alarm: at most 1.09 times the roofline, and 7.9 times as fast as those 4 disks alone. The prediction was 4.3 to 4.5 s.
Every byte was restored after a power cut and the loss of two of those disks.

`bench/dirty_bound.py MEASUREMENT`: 12 nodes and a deadline of 2 s. Triples are for writers on one node, on Zipf-chosen nodes
and on all nodes.

| Measurement | 3 MB/s disks, 25 MB/s links | `--disk-rate 6 --network-rate 5` |
|---|---|---|
| `count`: highest dirty bytes over the limit, counted from the disks' files | 0.97, 1.00, 1.00 | 0.99, 0.99, 1.03 |
| `freezes --freezes 102`, twice: in time and restored exactly; slowest | 204; 1.54 s | 204; 1.13 s |
| Once with `--slow disk` | 102; 1.30 s | 102; 1.00 s |
| Once with `--slow link` | 102; 1.20 s | 102; 1.13 s |
| `fit`: speed relative to no bound; disk writes | 99.1%; none | 101%; none |
| `overflow`: speed relative to the roofline | 100%, 98%, 97% | 99%, 87%, 90% |
| `overflow`: 90% of the stalled time is in stalls of at most | 4, 5, 12 ms | 4, 4, 5 ms |
| `overflow`: longest stall | 39, 231, 295 ms | 35, 231, 200 ms |

The cause of the 1.03 was not recorded. A limit that falls after a slowdown gives such a sample. Two further runs gave 0.99 and
1.00, with a `dirty_overrun_bytes` of 0.

The predicted freeze time over the real one, with no fault, each cluster on an otherwise idle 8-core virtual machine. The target of
a median of at most 1.3 is met. **The target of none below 1 is missed**, once in 659 freezes.

| `bench/dirty_bound.py freezes` | Freezes | Median | Lowest | Below 1 |
|---|---|---|---|---|
| Defaults | 204 | 1.26 | 0.97 | 1 |
| `--disk-rate 6 --network-rate 5` | 204 | 1.27 | 1.10 | 0 |
| `--deadline 5` | 128 | 1.22 | 1.11 | 0 |
| `--deadline 5 --disk-rate 6 --network-rate 5` | 123 | 1.20 | 1.10 | 0 |

That freeze took 1.09 s, and the next slowest of its row 0.90 s. On the loaded machine 9 of 816 were below 1, the lowest at 0.72, and
8 of them were within 3 s of a scheduling delay of 26 to 117 ms.

The first freeze of a large cluster, one run each:

| Command, with `--nodes 256` | Real | Predicted | Ratio |
|---|---|---|---|
| `bench/freeze.py --dirty 1144` | 12.47 s | 15.32 s | 1.23 |
| `bench/freeze.py --dirty 1144 --skew even` | 2.28 s | 2.94 s | 1.29 |
| `bench/ocean_freeze.py` | 1.26 s | 1.79 s | 1.42 |
| `bench/freeze.py --dirty 2000 --hot-nodes 1 --disk-rate 0 --network-rate 0` | 4.07 s | 3.76 s | 0.92 |

With no limiter the processors bound the flush, so the last ratio varies with the machine's other load.

## Checkpoints and paging

Measured on a shared 32-core virtual machine at a load average of 120 to 200, with the disks on tmpfs. Each run checks
that every cut is one instant in real time across all writers. Sizes are the median resident size of the largest process.

| `bench/checkpoints.py --directory /dev/shm` | Checkpoints | Median time | Mean disk use | Node | etcd |
|---|---|---|---|---|---|
| `--nodes 6`; the region fills during the first row | 1 to 40 | 0.065 s | 158 MiB | 34 MiB | 39 MiB |
| | 41 to 80 | 0.088 s | 221 MiB | 39 MiB | 42 MiB |
| | 161 to 200 | 0.093 s | 202 MiB | 37 MiB | 45 MiB |
| `--nodes 3 --size 4 --rate 1000 --checkpoints 3000` | 1 to 600 | 0.051 s | 98 MiB | 36 MiB | 41 MiB |
| | 1,201 to 1,800 | 0.024 s | 94 MiB | 35 MiB | 44 MiB |
| | 2,401 to 3,000 | 0.035 s | 97 MiB | 33 MiB | 43 MiB |

etcd gains about 15 MiB over 650 such checkpoints on 6 nodes, and loses them when the leader replaces the ensemble.

The longest write took 0.17 s. With `--memory 16MiB`, a node that pages 64 MiB peaks at 36 MiB beyond its frames, and at
60 MiB during an export; `tests/test_capacity.py` enforces 80 MiB.

## Detach

`bench/detach.py --directory /dev/shm`, three runs unless stated, on a 32-core machine at a load average of 90 to 160. The
roofline is the longest that a leaving node's link or disk, or the disks that stay together, must be busy. The target is
1.5x. Four clients on nodes that stay write shared Zipf pages throughout. The bytes sent and stored were at most 1.07x the
minimum up to 256 nodes, and 1.11x at 1,000.

| Options | Case | Time | Of the roofline | Write latency: p99, longest |
|---|---|---|---|---|
| none | 4 of 32 nodes, 256 MiB dirty; 3 MB/s disks, 25 MB/s links | 4.73-4.79 s | 1.15-1.16x | 5 ms, 55 ms |
| `--nodes 24 --controllers --leaving 5 --dirty 128` | All controllers and the leader | 3.85-4.08 s | 1.20-1.27x | 10 ms, 84 ms |
| `--nodes 16 --leaving 2 --dirty 1 --stored 128` | Almost only fragments | 3.68-3.77 s | 0.99-1.01x | 7 ms, 29 ms |
| `--nodes 16 --battery --leaving 1 --disk-rate 150 --network-rate 125 --stored 0` | A battery node, 256 MiB dirty | 2.37-2.38 s | 1.10-1.11x | 5 ms, 27 ms |
| `--nodes 256 --controllers --leaving 30 --dirty 1500 --stored 256` | 256 processes on 32 cores; six runs at a load average of 28 to 74 | 4.21-4.64 s | 1.40-1.52x (missed in three, by at most 2%) | 38 ms, 414 ms |
| The same with `--nodes 1000` | 1,000 processes on 32 cores | 6.20, 6.33, 10.7 s | 2.9, 2.9, 4.9x (missed) | 31 ms, 3.1 s |

The 1,000 nodes used 97 s of CPU time
in each of the two faster runs. That is 3.0 s of all 32 cores, and already 1.4x the roofline.

`tests/long/detach_under_load.py` runs floe-ocean and recorded clients, kills and wipes each node as it is reported, and checks the
history and the digest. Rates are unlimited, and the load average was about 30.

| Arguments | Result |
|---|---|
| `waves --nodes 256 --leaving 30 --tasks 16 --steps 1500` | Three overlapping waves, with every controller and 99% of the dirty pages, took 1.2, 1.8 and 1.6 s. |
| The same with `--disk-size 16MiB --mebibytes 36` | 12 nodes left within 3.2 s and 18 were refused. floe-ocean finished. The freeze completed only after several sweeps, in under 90 s. |
| `replace --tasks 16 --steps 8000` | All 16 nodes were replaced in 15 s; a detach took about 0.5 s. |

## Reading back after a restore

`bench/freeze.py --directory /dev/shm --runs 1` wipes two disks, powers on, and times one new process on each writing node
that checks every byte, while the rebuild runs. The processes are executed together, by shells that were forked beforehand. The
roofline is that of the remaining 3 MB/s disks, or of the busiest 25 MB/s link; the target is 1.25 times. `bench/freeze_table.py`
prints this table too. The unmarked rows list every run, on 32 cores at a load average of 40 to 135. The marked row is the worst
of five, and precedes the holders' [read queues](../docs/internals/store.md#reads).

| Options | Time | Of the roofline |
|---|---|---|
| `--nodes 64 --dirty 286 --hot-nodes 4` | 3.75 s | 1.19 |
| `--nodes 64 --dirty 286 --skew even` | 2.03 s | 1.26 (missed) |
| `--nodes 64 --dirty 286 --skew scattered` | 1.66 s | 1.16 |
| `--nodes 256 --dirty 1144 --hot-nodes 1` † | 49.5 s | 1.04 |
| `--nodes 256 --dirty 1144 --hot-nodes 4` | 12.97, 13.10, 13.13 s | 1.06, 1.07, 1.06 |
| `--nodes 256 --dirty 1144 --skew zipf` | 9.15, 9.01 s | 1.14, 1.12 |
| `--nodes 256 --dirty 1144 --skew even` | 2.01, 2.02, 2.02 s | 1.28, 1.29, 1.29 (missed) |
| `--nodes 256 --dirty 1144 --skew scattered` | 2.01, 2.04, 2.10 s | 1.45, 1.47, 1.51 (missed) |

The scattered case is limited by the
processors: it also reads 3.5 GiB of untouched pages from their homes, and takes 40 to 54 core-seconds.

## Recovery from a failure

`bench/recovery.py --runs 3`: floe-ocean on 64 nodes with a node timeout of 5 s, on an idle 8-core virtual machine. The time is from
SIGKILL of one machine until the model has passed the step of the last cut.

| Killed | Beyond the node timeout |
|---|---|
| The leader | 2.9 s, 2.7 s, 2.9 s |
| Another node | 1.9 s, 1.8 s, 2.0 s |

## Power signals

`bench/power_signals.py`, on one 32-core virtual machine with a load average above 200 from other work, with disks on
tmpfs and no rate limits. The outages come from Debian's NUT server, and are timed from the last query that did not
show them. The data is verified after each case.

| Case | Median | Worst |
|---|---|---|
| 16 nodes, 5 outages: the leader starts the freeze | 15 ms | 21 ms |
| The same, with 4 MiB dirty: `floe wait-safe` succeeds on every node | 235 ms | 284 ms |
| 30 battery nodes of 38, with 4 MiB dirty each, run low together: all are detached (one run) | 0.83 s | |

## Separate machines

16 one-core virtual machines, configured by `floe init --node-timeout 10s --checkpoint-interval off`. Their links are tunnels
with a round trip of about 2 ms and a speed that varies. The host capped each disk at 30 MiB/s and 400 operations a second, and
dropped unsynced writes at each power loss. The load was floe-ocean on `etopo60.cdf` and one `floe-workload dirty` on each machine.
The repository has no command for this run; [the journal](separate-machines.md) gives the procedure.

| Fault | Runs | Result |
|---|---|---|
| Power loss on all machines as a freeze reports `completed` | 18 | That cut was restored, with every acknowledged write. |
| Power loss at a random time after the start of a freeze or checkpoint | 24 | The last completed cut was restored: the previous one 22 times, the new one twice. |
| 3 machines, the leader among them, partitioned for 5 s | 1 | A new leader, and no rollback |
| 2 machines, the leader among them, partitioned for 19 s | 1 | A freeze reported `failed` by its deadline. `degraded`, then `running` with no write lost. |
| 2 machines detached; freeze and power loss; those and 2 more destroyed | 1 | Every byte was restored. |

| Time | |
|---|---|
| Freeze of 119 to 160 MB, up to 67 MB of it on one machine; 13 runs | 0.83 to 1.36 s |
| From the start of the nodes after a power loss until `running` | 1.2 to 2.1 s |
| The same with 2 machines destroyed and no `--without` | 20 s |
| Detach of 2 machines under load | 1.6 s |

256 virtual machines with the defaults of `floe init`, no checkpoints, and disks capped at 150 MB/s: 252 with one core, and 4 with
six. Plain TCP sent 50 to 269 MB/s (median 88) from all at once, and 616 to 732 MB/s from the large four. The tunnels take
much of a small machine's core. The roofline is that of the slowest link. Each row is one run, and every byte was verified.

| Step | Time | Roofline | Predicted |
|---|---|---|---|
| Freeze of 60 GB, even | 17.1 s | 4.7 s | 277 s |
| Power loss on all: until `running` | 22 s | | |
| Freeze of 60 GB on the 4 large machines, of which 54 GB were still dirty | 32.4 s | 24.4 s | 86 s |
| Power loss on all, 2 machines destroyed, no `--without`: until `running` | 59 s, with the node timeout of 30 s | | |
| Reading 15 GB back on each large machine, during the rebuild | 95 to 122 s | | |
| 30 machines detach at once, with 7 GB dirty and 19 GB of fragments | 28 s | | |

The first prediction came from the start-up probes alone, and exceeded the deadline. The 16 machines ran version 0.1.0.

## Freezes on 256 and 1,000 nodes

`PYTHONPATH=tests bench/freeze_table.py RESULTS --runs 5 --plot docs/freeze-skew.svg` runs every case below and prints these
tables, with the worst run of each. `--cases` selects some, and a second call resumes. It needs 40 GB of memory.

One process a node on one 32-core virtual machine, with TLS, and 3 MB/s disks on tmpfs and 25 MB/s links unless stated. Times are
taken from outside. Each freeze is followed by a power cut, the loss of two disks and a check of every byte, or of floe-ocean's
digest. Compilers at idle priority kept all cores busy during the runs of the unmarked rows.

| Command | Runs | Dirty | Worst | Over the roofline | Target | Own disks only | Restart |
|---|---|---|---|---|---|---|---|
| `freeze.py --nodes 256 --dirty 1144 --hot-nodes 1` † | 5 | 1,131 to 1,144 MiB | 48.31 s | 1.01 | 55.18 s | 407.9 s | 6.9 s |
| `freeze.py --nodes 256 --dirty 1144 --hot-nodes 4` † | 5 | 1,144 MiB | 12.42 s | 1.02 | 13.99 s | 103.5 s | 4.2 s |
| `freeze.py --nodes 256 --dirty 1144 --hot-nodes 16` | 1 | 1,144 MiB | 3.30 s | 1.10 | 3.45 s | 25.5 s | 4.4 s |
| `freeze.py --nodes 256 --dirty 1144 --hot-nodes 64` | 1 | 1,144 MiB | 2.29 s | 1.17 | 2.74 s | 6.4 s | 4.3 s |
| `freeze.py --nodes 256 --dirty 1144 --skew zipf` † | 5 | 1,144 MiB | 8.42 s | 1.05 | 9.19 s | 67.9 s | 3.3 s |
| `freeze.py --nodes 256 --dirty 1144 --skew even` † | 5 | 1,144 MiB | 2.25 s | 1.15 | 2.74 s | 1.8 s | 2.9 s |
| `freeze.py --nodes 256 --dirty 1144 --skew scattered` † | 5 | 1,012 MiB | 1.96 s | 1.14 | 2.46 s | 1.4 s | 2.9 s |
| `freeze.py --nodes 256 --dirty 1144 --skew even --clean 11440` | 1 | 1,144 MiB | 2.22 s | 1.14 | 2.74 s | 1.8 s | 4.6 s |
| `freeze.py --nodes 256 --dirty 11440 --skew even` | 1 | 11,440 MiB | 20.03 s | 1.03 | 24.71 s | 16.0 s | 4.0 s |
| `freeze.py --nodes 256 --dirty 1144 --skew even --slow-disk` † | 5 | 1,144 MiB | 2.69 s | 1.38 | 2.81 s | 1.8 s | 2.9 s |
| `freeze.py --nodes 256 --dirty 1144 --skew zipf --slow-disk` | 1 | 1,144 MiB | 9.23 s | 1.18 | 10.46 s | 67.1 s | 5.1 s |
| `freeze.py --nodes 256 --dirty 4096 --hot-nodes 1 --disk-rate 0 --network-rate 0` † | 2 | 4,096 MiB | 3.21 s |  | 3.44 s |  | 4.2 s |
| The same on a contended host; only part of the 4,096 MiB was still dirty at the alarm | 1 | 325 MiB | 1.02 s |  | 0.27 s (missed) |  | 28.4 s (missed) |
| `freeze.py --nodes 1000 --dirty 1144 --hot-nodes 4` | 1 | 1,144 MiB | 12.54 s | 1.03 | 15.20 s | 103.6 s | 16.8 s |
| `freeze.py --nodes 64 --dirty 286 --skew zipf` | 1 | 286 MiB | 3.01 s | 1.19 |  | 21.6 s | 2.1 s |
| `freeze.py --nodes 16 --dirty 143 --skew zipf` | 1 | 143 MiB | 4.05 s | 1.04 |  | 15.1 s | 1.6 s |
| `freeze.py --nodes 64 --dirty 143 --skew zipf --disk-rate 6 --network-rate 5` | 1 | 143 MiB | 6.53 s | 1.03 |  | 5.3 s | 4.3 s |
| `freeze.py --nodes 64 --dirty 572 --skew even --disk-rate 6 --network-rate 5` | 1 | 572 MiB | 2.34 s | 1.20 |  | 1.6 s | 2.8 s |
| `ocean_freeze.py --nodes 256` ‡ | 3 | 575 MiB | 1.60 s | 1.63 | 1.30 s (missed) |  | 8.3 s |
| `ocean_freeze.py --nodes 1000 --tasks 1000 --relief etopo20.cdf` | 1 | 39 MiB | 0.57 s | 33.90 |  |  | 25.9 s |

"Own disks only" scales a 12 MB flush of a one-node cluster, measured in the same run, to the hottest node's bytes. "Restart" is
`floe up`, and for floe-ocean its first step as well; its target is 10 s at 256 nodes. `--clean` adds saved pages, in MiB.
The last two ocean freezes at 256 nodes took 1.23 and 1.25 s, just within their targets. The plot shows single runs under load.

![Freeze time against skew](../docs/freeze-skew.svg)

| `scale.py` | `--nodes 256` ‡ | `--nodes 1000` |
|---|---|---|
| Runs | 3 | 1 |
| `floe up`, s | 4.58 | 14.6 |
| `floe up` after a power cut, s | 3.92 | 17.3 |
| Idle cores in all, etcd included | 0.95 | 0.896 |
| A node's proportional memory (PSS) when idle: mean, MiB | 3.34 | 3.49 |
| The highest but the leader's, MiB | 8.24 | 4.55 |
| The leader's, MiB | 9.95 | 27.7 |
| The highest of the five etcd members, MiB | 21.1 | 19.5 |
| A node's median RSS, which includes shared libraries, MiB | 19.4 | 20.8 |
| Empty freeze, worst of 5 in each run, ms | 164, 81, 72 | 286 |
| Longest stall of 64 writers in 5 checkpoints, ms | 102, 60, 45 | 115 |
| A job of 10 steps with a task on every node, s | 1.06 | 3.28 |
| A sparse region that is restored, TiB | 2 | 7.81 |

The targets are 30 s for `floe up`, 2 idle cores and 16 MiB a node at 1,000 nodes; 100 ms for an empty freeze at 256 nodes and
500 ms at 1,000; and a p99 stall of 50 ms at 256. The leader misses the 16 MiB, since it has a TLS link to every node. At 256
nodes, the empty freeze missed its target in the first run, and the longest stall, which bounds the p99, was over 50 ms in two.
`scale.py` also reports the p99, over each writer's stall in each checkpoint. It was 116 ms in one run at a load average over 100.

Metadata, on 16 nodes with 150 MB/s disks and an 8 GiB region unless stated. The target is 1% in memory and on disk.
Interleaved pages miss it in memory, with 1.11% on 8 GiB. On 2 GiB each node's heap grows by 1.8 MiB, of which 1.0 MiB is allocated
and the rest is fragmentation. A cut rewrites the manifests of clean pages: that is the last row.

| `metadata.py` | `--layout dense` | `--layout scattered` | `--layout interleaved --size 2048` |
|---|---|---|---|
| Runs | 1 | 1 | 1 |
| The nodes' heaps, % of the region | 0.315 | 0.772 | 1.39 (missed) |
| The kernel's page tables for the nodes, % | 0.0139 | 0.0139 | 0.0278 |
| Headers, checksums and manifests of the first cut, % | 0.155 | 0.107 | 0.196 |
| Written by a cut with nothing dirty, % | 0.00607 | 0.0941 | 0.177 |

**Calculated, not measured:** the roofline is `max(1.25 * dirty / (nodes * disk rate), hottest node's bytes / link rate)`.
With 150 MB/s disks and 10 GbE:

| Dirty | Roofline | At 1.15 times |
|---|---|---|
| 60 GB on 4 of 256 machines | 12 s | 14 s |
| All 2 TB, on 256 machines | 65 s | 75 s |
| All 8 TB, on 1,000 machines | 67 s | 77 s |

## Model speed beside MPI

`bench/speed.py --directory /dev/shm --scale 0.5`: local clusters with TLS and no checkpoints, beside Open MPI over TCP
with the same kernels and equal results, on an idle 32-core AMD EPYC virtual machine. Each figure is the median and range
of three alternating runs. The computation of either program varies by 20% or more between runs.

| Case | Floe, steps/s | MPI, steps/s | Ratio | Target |
|---|---|---|---|---|
| `ocean`: ETOPO5, 16 nodes | 90 (90 to 95) | 115 (100 to 124) | 0.79 | 0.95: missed |
| `jacobi`: 4096 x 4096, 8 nodes | 181 (157 to 199) | 255 (250 to 284) | 0.71 | 0.9: missed |
| `jacobi-unaligned`: 4100 x 4100 | 175 (163 to 200) | 222 (206 to 263) | 0.79 | 0.75 |
| `jacobi-small`: 1024 x 1024 | 2,170 (2,078 to 2,185) | 7,109 (6,862 to 7,306) | 0.31 | 0.25 |
| `cg`: 2048 x 2048, 8 nodes | 222 (219 to 230) | 268 (259 to 322) | 0.83 | 0.7 |

- The variation comes from the host, and a bare program without Floe or MPI has it too, so each ratio is uncertain by about
  0.1. On two other such machines, without the first 20 steps, `jacobi` averaged 0.88 (10 runs against 7) and the ocean
  0.81 (2 against 2).
- On a machine with 7 to 21 other runnable threads, the ratios were 0.75 for the ocean, 0.77 for `jacobi`, 0.33 for
  `jacobi-small` and 0.66 (missed) for `cg`.
- A step of `jacobi` spends 0.3 to 0.7 ms between its last task's end and the next start, and one of the ocean 0.7 to 1.3 ms.
  The rest of the gap is slower computation: see [the journal](model-speed.md).
- The tag `baseline` runs the ocean at 68 (61 to 68) steps/s, with `--scale 0.2`.
- A checkpoint costs the ocean 0.20 to 0.22 s (`checkpoints`, timed with one every 1.6 s and the nodes' disks in memory).
  At the default interval of 5 minutes that is 0.07%, against a target of 3%.

Other patterns on 8 nodes, with `--scale 0.4` (`transpose`: 0.5). The runs are short and include the six steps of
learning. The target is at least 0.9 of the rate without prediction.

| Case | With prediction, steps/s | Without | Ratio |
|---|---|---|---|
| `fields`: 8 fields of 128^3 | 68 (65 to 70) | 43 (42 to 43) | 1.59 |
| `fields-small`: 32^3 | 592 (576 to 624) | 123 (115 to 127) | 4.82 |
| `transpose`: 4096 x 4096 | 2.8 (2.8 to 3.2) | 1.0 (1.0 to 1.0) | 2.71 |
| `transpose-small`: 512 x 512 | 120 (119 to 123) | 74 (69 to 79) | 1.63 |
| `moving`: bands of 4096 x 4096 that shift every 25 steps | 166 (153 to 168) | 141 (129 to 151) | 1.18 |
| `moving-small`: 1024 x 1024 | 981 (890 to 1,082) | 576 (564 to 609) | 1.70 |
| `particles`: 2 million a task | 95 (91 to 99) | 96 (94 to 98) | 0.98 |
| `particles-small`: 32,768 a task | 798 (752 to 900) | 849 (760 to 860) | 0.94 |
| `lock`: a spin lock on 512 KiB, taken 32 times a step | 35 (33 to 38) | 31 (31 to 39) | 1.12 |
| `lock-small`: 64 bytes | 158 (155 to 187) | 169 (154 to 173) | 0.94 |

Messages that a node sends in a step of a simulated ring stencil, heartbeats included
(`floe_sim_test --gtest_filter='Prediction*' --gtest_also_run_disabled_tests`). The busiest node is the barrier's root.

| Nodes | Mean | Busiest |
|---|---|---|
| 8 | 3.75 | 9.0 |
| 40 | 4.05 | 9.8 |
| 1,000 | 4.00 | 35.0 |

## Remote memory

`bench/memory.py --directory /dev/shm --runs 1`: 4 local nodes with TLS, arrays and files of 256 MiB, on idle 32-core
virtual machines. Each cell has three runs. [The journal](remote-memory.md) has the profiles.

| Case | Measured | Target |
|---|---|---|
| Random read miss, p50 in us | 97, 139, 119 | 35: missed |
| The same, p99 | 187, 263, 239 | 150: missed |
| The floor: a bare userfaultfd fault that waits for one bare TLS round trip, p50 | 94, 82, 67 | |
| The same, p99 | 156, 144, 130 | |
| Random miss through `floe_read`, p50 | 75, 71, 73 | |
| Random write miss, p50 | 174, 129, 140 | |
| Sequential read, GB/s | 1.19, 1.22, 1.31 | 1 |
| Sequential write of remote pages | 1.02, 0.82, 0.94 | |
| First touch | 1.49, 1.54, 1.36 | 1 |
| `floe import` | 1.47, 1.34, 1.27 | 1 |
| `floe export` | 1.50, 1.47, 1.37 | 1 |
| The same, 1 GiB | 1.30, 1.71, 1.64 | 1 |
| The same, 100,000,007 bytes | 1.12, 1.17, 1.01 | 1 |
| `floe import` of 4 KiB, ms | 21, 20, 25 | |
| `floe export` of 4 KiB, ms | 14, 10, 13 | |

The exports are of a region that nothing writes, and whose pages are on the exporting node. A region that is being written
goes through the disks.

**The rates miss their target on a busy machine or host.** With a contended host, six sequential reads ran at 0.63 to 1.17 GB/s,
and six imports at 0.77 to 1.28. These are the median and range of three runs, in GB/s, beside 6 to 20 other runnable
threads. The last two columns are from five minutes later than the first.

| Case | 256 MiB | 256 MiB | 1 GiB |
|---|---|---|---|
| Sequential read | 1.19 (1.19 to 1.26) | 0.90 (0.81 to 0.92) | 0.81 (0.75 to 0.95) |
| The same, 4 threads | 1.25 (0.99 to 1.27) | | |
| The same, through `floe_read` | 0.55 (0.55 to 0.62) | | |
| Backward read | 0.93 (0.81 to 0.93) | | |
| Read of every fifth page | 0.22 (0.21 to 0.26) | | |
| Sequential write of remote pages | 0.44 (0.41 to 0.44) | 0.71 (0.58 to 0.73) | |
| First touch | 1.44 (1.19 to 1.51) | 0.88 (0.83 to 0.95) | 0.84 (0.72 to 0.84) |
| `floe import` | 1.02 (0.86 to 1.26) | 0.81 (0.81 to 0.82) | 0.85 (0.79 to 0.88) |
| `floe export` | 0.92 (0.91 to 1.17) | 0.80 (0.70 to 0.83) | 0.86 (0.76 to 0.88) |

## Zipf reads and writes

`bench/zipf.py --directory /dev/shm --seconds 2`, on such a machine: one client on each of 16 nodes, in a closed loop
over 16,384 pages with exponent 0.99, and 10% writes. Every read is checked, and none was wrong. The cells are the range
of three runs. An equal share is 6.25%, or 6.7% during the detach.

| Access | Phase | 1,000 operations/s | p50, us | p99, ms | p99.9, ms | Longest, ms | A client's share, % |
|---|---|---|---|---|---|---|---|
| API | Undisturbed | 52 to 68 | 202 to 220 | 1.0 to 2.3 | 2.5 to 5.0 | 11 | 5.7 to 6.7 |
| API | Checkpoints back to back | 27 to 38 | 262 to 286 | 4.2 to 7.1 | 13 to 17 | 26 | 5.1 to 6.7 |
| API | One node paused for 1 s of 2 | 16 to 30 | 220 | 1.5 to 5.4 | 3.2 to 12 | 1,074 | 5.5 to 7.2 |
| API | Detach | 25 to 38 | 240 to 286 | 3.8 to 8.4 | 10 to 15 | 20 | 5.0 to 8.4 |
| Plain | Undisturbed | 61 to 70 | 202 to 220 | 1.6 to 1.8 | 3.2 to 3.5 | 7 | 5.5 to 6.7 |
| Plain | Checkpoints back to back | 40 to 42 | 220 to 240 | 5.0 to 5.9 | 15 to 20 | 62 | 5.6 to 6.8 |
| Plain | One node paused for 1 s of 2 | 27 to 31 | 220 to 240 | 1.8 to 1.9 | 4.2 to 4.6 | 1,074 | 5.4 to 6.8 |
| Plain | Detach | 31 to 39 | 240 to 262 | 4.6 to 5.4 | 13 to 34 | 34 | 5.1 to 8.2 |

A paused node stalls every client until it resumes, because a write waits for each reader of its page.

## Cost of the fixes after 66acf68

Three runs of each commit, alternating, on an idle machine, by the methods of [the performance page](../docs/performance.md).

| Case | 66acf68 | 1fbe18e |
|---|---|---|
| Freeze of 1.2 GB on 4 of 256 nodes, s | 12.29, 12.31, 12.26 | 12.36, 12.47, 12.40 |
| The power-on after it, s | 3.5, 3.8, 3.5 | 4.2, 4.0, 4.2 |
| `ocean`, steps/s | 105.3, 106.2, 107.1 | 99.4, 97.1, 105.7 |
| A job that rewrites its state, steps/s | 49.9, 51.7, 52.0 | 49.4, 50.5, 50.8 |

The ocean's median is 6% lower, and it was 10% lower at c0a4ac1. The cause is not established; the page-table thread of L29 is a candidate.

A later series, by the same method:

| Case | 66acf68 | bd78b9b |
|---|---|---|
| Freeze of 1.2 GB on 4 of 256 nodes, s | 12.29, 12.27, 12.28 | 12.46, 12.47, 12.37 |
| The power-on after it, s | 3.5, 3.4, 3.4 | 4.6, 4.3, 4.1 |
| `ocean`, steps/s | 98.8, 98.1, 101.9 | 99.2, 95.2, 97.9 |
| A job that rewrites its state, steps/s | 49.8, 50.0, 48.5 | 48.8, 48.2, 47.2 |

The last series:

| Case | 66acf68 | a3e46ef |
|---|---|---|
| Freeze of 1.2 GB on 4 of 256 nodes, s | 12.25, 12.31, 12.27 | 12.34, 12.37, 12.36 |
| The power-on after it, s | 3.5, 3.4, 3.7 | 4.3, 4.3, 4.3 |
| `ocean`, steps/s | 103.2, 93.6, 100.0 | 101.2, 94.0, 95.7 |
| Processor time of both benchmarks, s | 487, 493, 488 | 548, 564, 574 |

## Figures that those of bdbc94e and 482395f replaced

These are from release 66acf68, except those of paging, which were measured on a busy machine after its redesign.

### Freeze of 1.2 GB on 4 of 256 nodes

The freeze took 12.46 s (12.37 to 12.47), at worst 1.04 times the roofline. `floe up` then took 4.6 s (4.2 to 7.0), and reading every byte 12.00 s (11.97 to 12.08).

### Processor cost

`freeze_cpu.py --dirty 8192`: incompressible pages on one of 12 nodes, with no rate limits. The CPU time includes the copies of
tmpfs. [The journal](../journal/data-path.md) has the profiles.

| | Measured | Target | f58a96d |
|---|---|---|---|
| Freeze, GB/s | 2.24 (2.22 to 2.59) | **3: missed** | 1.55 (1.49 to 1.57) |
| Freeze, CPU seconds a GB on all nodes | 9.0 (8.8 to 9.7) | **3.5: missed** | 11.1 (10.9 to 11.4) |
| Reading back, GB/s | 1.55 (1.51 to 1.63) | **3: missed** | 1.16 (1.10 to 1.17) |
| Reading back, CPU seconds a GB | 5.3 (5.3 to 5.4) | | 4.0 (4.0 to 4.2) |

### A job that rewrites its whole state

A checkpoint cost 2.7% (1.1 to 3.3) of an interval of 30 s, and 12% (5 to 15) of its duration, on a contended machine.
In one run on a quiet host, the checkpoints cost 2.5% and 0%.

### Model speed beside MPI

`speed.py --scale 0.5 --cases CASE`: no checkpoints, alternating with Open MPI over TCP, with the same kernels and equal results.
Either program's speed varies by 20% or more between runs, so each ratio of medians is uncertain by about 0.1.

| Case | Floe, steps/s | MPI, steps/s | Ratio | Target | f58a96d: steps/s; ratio |
|---|---|---|---|---|---|
| `ocean`: ETOPO5, 16 nodes | 98 (95 to 99) | 115 (106 to 122) | 0.85 | **0.95: missed** | 95 (91 to 96); 0.75 |
| `jacobi`: 4096 x 4096, 8 nodes | 217 (212 to 217) | 226 (205 to 241) | 0.96 | 0.95 | 216 (194 to 260); 0.88 |
| `jacobi-confined`: the same on 8 cores | 163 (159 to 236) | 210 (203 to 250) | 0.78 | **0.9: missed** | |
| `jacobi-unaligned`: 4001 x 4001 | 189 (169 to 219) | 227 (222 to 275) | 0.83 | 0.8 | |
| `jacobi-small`: 1024 x 1024 | 2,221 (2,038 to 2,413) | 6,228 (5,655 to 8,038) | 0.36 | **0.5: missed** | 2,143 (1,776 to 2,282); 0.34 |
| `jacobi-one-node`: 24 tasks, beside shared-memory MPI | 17,140 (15,990 to 17,740) | 15,000 (14,900 to 15,410) | 1.14 | 0.9 | |
| `cg`: 2048 x 2048, 8 nodes; six runs | 156 (105 to 233) | 207 (159 to 234) | 0.75 | 0.7 | 194 (93 to 249); 0.88 |
| `tiles`: a 2-D decomposition, 16 nodes | 239 (201 to 252) | 298 (243 to 374) | 0.80 | | |
| `exchanges`: three a step, 8 nodes | 277 (246 to 320) | 436 (396 to 463) | 0.64 | | |

- `allreduce` of one value on 4 nodes takes 76 us (72 to 95), and MPI's 30 us (28 to 35). **The target of 60 us is missed.**
- Each release is compared with its own MPI program. The ocean's ran at 127 steps/s (114 to 129) in f58a96d, so the rise
  in that ratio is a slower peer: against 127, it is 0.77.
- The median of `cg` is 19% below that of f58a96d, within the variation. Three of its runs were on a contended host.

### Paging

`paging.py`: 4 threads and 2 GiB on a busy machine, four runs. [The journal](../journal/paging.md) has the profiles.

| | Measured | Target |
|---|---|---|
| First touch over that of anonymous memory, sequential; random | 0.26 to 0.35; 0.14 to 0.33 | **0.6: missed** |
| Writers' stall at a stop point, ms/GiB | 16 to 71 | **15: missed** |
| Time that a continuous writer loses to a checkpoint, over its duration | 0.30 to 0.81 | **0.2: missed** |

## From 2f594e2b to a12fd087

Three alternating runs of each commit on an otherwise idle 32-core AMD EPYC virtual machine, with the commands of [Performance](../docs/performance.md).
The cases of `exchange.py` on 8 and on 2 nodes, and those in place, ran at the same time on three sets of 8 cores, so they shared the memory bus.
Cells are medians and ranges. Most ranges overlap, and those rows show no change.

| Ratio to MPI | 2f594e2b | a12fd087 | Floe's median steps/s |
|---|---|---|---|
| floe-ocean, 300 steps, 8 nodes | 0.94 (0.78 to 1.06) | 0.73 (0.72 to 0.88) | 51.6; 67.3 |
| The same on 2 nodes | 0.92 (0.91 to 1.08) | 0.90 (0.73 to 0.94) | 57.4; 81.4 |
| `layers-unaligned`, 8 nodes | 0.55 (0.51 to 0.73) | 0.76 (0.69 to 0.76) | 32.7; 41.5 |
| The same on 2 nodes | 0.73 (0.61 to 0.74) | 0.94 (0.88 to 0.96) | 37.5; 50.6 |
| `substeps`, 8 nodes | 0.84 (0.72 to 0.92) | 0.87 (0.85 to 0.99) | 19.2; 23.0 |
| The same on 2 nodes | 1.00 (0.90 to 1.15) | 0.95 (0.88 to 1.21) | 25.6; 27.2 |
| `sums`, 8 nodes | 0.76 (0.76 to 0.88) | 0.89 (0.83 to 0.95) | 19.2; 18.2 |
| The same on 2 nodes | 0.98 (0.95 to 0.99) | 1.00 (0.93 to 1.02) | 24.1; 24.6 |
| `jacobi`, 8 nodes | 0.73 (0.48 to 0.76) | 0.77 (0.61 to 0.83) | 106; 125 |
| The same on 2 nodes | 1.23 (1.23 to 1.27) | 1.27 (0.93 to 1.42) | 140; 190 |
| `jacobi-small`, 8 nodes | 0.91 (0.86 to 1.01) | 0.82 (0.75 to 0.93) | 3,986; 3,720 |
| The same on 2 nodes | 0.93 (0.82 to 1.19) | 0.89 (0.73 to 1.10) | 4,914; 4,680 |
| In place: `layers` | 0.57 (0.45 to 0.62) | 0.59 (0.53 to 0.60) | 14.8; 19.5 |
| In place: `substeps` | 0.36 (0.27 to 0.40) | 0.45 (0.42 to 0.55) | 9.7; 14.1 |
| In place: `jacobi-small-confined` | 0.34 (0.24 to 0.40) | 0.37 (0.33 to 0.38) | 1,395; 2,213 |
| In place: `jacobi` with no binding | 0.74 (0.51 to 0.76) | 0.66, one run | 140; 140 |

- The ocean's kernel became faster in both twins, and MPI gained more: from 53.8 to 89.7 steps/s beside 8 nodes. `speed.py` also binds MPI's ranks differently in a12fd087.
- In two runs of a12fd087, and none of 2f594e2b, the four cases in place exceeded their common timeout of 40 s, during the last case. The cause was not determined.

| | 2f594e2b | a12fd087 |
|---|---|---|
| Freeze, GB/s | 3.84 (3.67 to 4.12) | 4.04 (4.00 to 4.11) |
| Freeze, CPU seconds a GB | 5.43 (5.27 to 5.72) | 4.70 (4.56 to 4.79) |
| Reading back, GB/s | 1.28 (1.27 to 1.44) | 1.58 (1.56 to 1.61) |
| Reading back, CPU seconds a GB | 5.27 (4.79 to 5.38) | 4.61 (4.50 to 4.67) |
| Sequential first touch, over anonymous memory | 0.72 (0.68 to 0.78) | 0.76 (0.67 to 0.76) |
| In random order | 0.26 (0.22 to 0.28) | 0.40 (0.39 to 0.45) |
| With a stride | 0.36 (0.32 to 0.38) | 0.34 (0.33 to 0.35) |
| Stall at a stop point, ms/GiB | 12.2 (10.9 to 12.7) | 11.1 (10.9 to 11.9) |
| Re-dirtying, GB/s | 6.7 (6.2 to 6.8) | 6.6 (5.8 to 7.0) |
| The first checkpoint's duration, s | 2.05 (1.97 to 2.14) | 1.80 (1.32 to 1.81) |
| The writer's loss in it, s | 0.30 (0.26 to 0.62) | 0.47 (0.40 to 0.58) |

## The manual's figures at 2f594e2b

These sections were replaced or shortened. A figure that names no release is from 66acf68.

### The ocean model at 1.09 TB

One run on 256 machines: `floe run --tasks 1024 -- floe-ocean --relief etopo5.cdf --winds coads_climatology.cdf --refine 43 --steps 120`.

| Event | Result |
|---|---|
| Initialization | 39 s |
| `floe freeze --alarm` at step 77, with 1.04 TB written since the last cut | **9.0 s, 0.26 times the roofline** of 34 s. Cold writeback had left 752 GB dirty, and discards 256 GB. |
| Power loss on all machines, and two destroyed: until `running` | 39 s, with the node timeout of 30 s |
| The rebuild of those two disks; the first step, beside it | 87 s; about 150 s |
| The digest | That of an uninterrupted run of `tcp_peer` |

So early a state may compress better than a developed one. The run ended before its first periodic checkpoint. This power loss killed
every process, but did not drop unsynced writes; the one below did.

That run preceded the [cut cache](../docs/internals/store.md#the-cut-cache), which has been measured only on one machine.

### Model speed on separate machines

floe-ocean on ETOPO5, alternating with `tcp_peer`, which runs the same kernel over plain TCP.

| Case | Floe, steps/s | `tcp_peer`, steps/s | Ratio | Target |
|---|---|---|---|---|
| 64 machines, `--refine 3`, 128 tasks, `--no-balance` | 59, 61, 66 | 67, 62, 69 | 0.91 | 0.9 |
| The same with 768 tasks and balancing: one run, after 40 s | 87 to 94 (before: 52 to 69) | The same | 1.3 | 1.3 |
| 16 machines, not refined, 64 tasks | 131 | 181 | 0.72 | |

In the second row Floe uses all 4 cores, and the peer 2. On 16 machines with `--refine 7`, in one run each, a checkpoint of 5.2 s cost
the model 4.2 s (**a tenth: missed**), and a detach of two machines stalled it for 2.1 times what the links need (**1.5: missed**).

### Freeze time

Disks are limited to 3 MB/s and links to 25 MB/s. Each freeze is followed by a restore and a check of every byte, or of
floe-ocean's digest. The roofline is `max(1.25 * bytes / (nodes * disk rate), hottest node's bytes / link rate)`, for the raw
bytes written since the last cut; on 8 nodes, parity makes the 1.25 into 1.33.

| Command | Case | Freeze, s | Worst over the roofline | Target | Predicted over real |
|---|---|---|---|---|---|
| `ocean_freeze.py --nodes 8 --tasks 8 --relief etopo20.cdf --refine 3 --checkpoint --alarm-step 1000` | 210 MB; half is discarded and the rest compressed | 3.31 (3.25 to 3.45) | 0.30 | 0.4 | 4.3 to 4.6 |
| `cold_writeback.py` | Zipf writers on 4 of 16 nodes touch 32% of their pages in 300 s: 521 MB | 2.79 (2.78 to 2.83) | 0.21 | 0.4 | 1.24, 1.26, **2.57: missed** |
| `cold_writeback.py --rate 5000`, one run | 90% of their pages: 1,466 MB | 14.06 | 0.37 | | **2.74: missed** |
| `freeze.py --nodes 256 --dirty 1144`, release 482395f | 1.2 GB on 4 nodes | 12.37 (12.32 to 12.38) | 1.03 | 1.05 | 1.19 to 1.21 |
| `freeze.py --nodes 256 --dirty 1144 --skew even` | 1.2 GB on all nodes | 2.21 (2.20 to 2.22) | 1.14 | 2.74 s | 1.19 |

- Only the ocean's pages are compressible. The prediction counts on neither compression nor discards; without them its target
  is 1.0 to 1.5.
- In the fourth row, the 4 nodes' own disks would need 102 s. It ran on 24 cores, with `paging.py` on the other 8.
- Cold writeback stored 1.6 to 1.7 times the raw bytes in all, and 2.7 times at `--rate 5000`. Those runs shared the machine
  with `outage.py`, at load averages of up to 324. The first row ran beside a freeze of 256 nodes.

### Reading back after a restore

The runs of `freeze.py` above, after a power cut and the loss of two disks. The targets are 10 s for `floe up`, and a read in
1.25 times its roofline. floe-ocean finished its first step 7.7 s (7.6 to 8.1) after the start of `floe up`.

| Dirty on | `floe up`, s | Reading every byte, s | Worst over the roofline |
|---|---|---|---|
| 4 nodes, release 482395f | 4.7 (4.6 to 4.8) | 11.98 (11.93 to 12.07) | 1.01 |
| All nodes | 3.3 (3.2 to 3.5) | 1.82 (1.82 to 1.84) | 1.18 |

### Recovery from a node's death

`recovery.py`, release 482395f: floe-ocean with 2.4 GB and 32 tasks on 16 nodes, whose 150 MB/s disks read the cut in 0.26 s. It regains
full speed 3.41 s (3.31 to 3.44) after the node timeout, against 3.80 s (1.60 to 3.82) in c57a3f2, which has no cut cache.
The target of 15 s is for 85 GB on 16 machines, and that case has not been measured with the cache.

With `--disk-rate 10`, on a loaded machine, it took 2.7 to 5.3 s, against 9.6 to 12 s [without the cache](recovery.md#measurements).

### Processor cost

`freeze_cpu.py --dirty 8192`, release 482395f: incompressible pages on one of 12 nodes, with all 32 cores and no rate limits. The CPU time
includes the copies of tmpfs. [The journal](data-path.md) has the profiles.

| | Measured | Target | c57a3f2 |
|---|---|---|---|
| Freeze, GB/s | 4.11 (3.67 to 4.13) | **4.5, on 8 cores: missed** | 2.37 (2.35 to 2.64) |
| Freeze, CPU seconds a GB on all nodes | 5.3 (5.2 to 5.7) | **2.0: missed** | 8.9 (8.4 to 9.4) |
| Reading back, GB/s | 1.42 (1.37 to 1.49) | **3: missed** | 1.24 (1.23 to 1.35) |
| Reading back, CPU seconds a GB | 4.8 (4.8 to 5.3) | **2.4: missed** | 5.4 (5.1 to 5.8) |

### Compression

`build/bin/codec_benchmark FILE`, release 482395f, on one core. The file is one time level of the two-dimensional floe-ocean on ETOPO5 after
1,000 steps. In 482395f, 24 other cores ran `freeze.py` meanwhile. The compression ratio meets its target of at most 5% below that of c57a3f2.

| Effort | Ratio | Compression, GB/s; the target is 4 | Decompression, GB/s | c57a3f2: ratio; compression; decompression |
|---|---|---|---|---|
| Fast | 1.90 | **2.98 (2.93 to 3.14): missed** | 3.92 (3.88 to 4.13) | 1.87; 0.92 (0.88 to 0.93); 2.14 (1.98 to 2.18) |
| Thorough | 1.90 | **2.34 (2.25 to 2.44): missed** | 3.79 (3.73 to 4.01) | 1.91; 0.60 (0.59 to 0.61); 1.42 (1.35 to 1.44) |

### A job that rewrites its whole state

`rewriting_job.py`: 12 nodes with 2 tasks and 156 MB each, 30 MB/s disks, 250 MB/s links and a deadline of 24 s. Each run has two
checkpoints. The first two rows are from release 482395f, with `--loss none`.
The runs with a detach shared a contended machine, and the undisturbed speed varied from 16 to 46 steps/s.

| | Measured | Target |
|---|---|---|
| Time lost to a checkpoint, of an interval of 30 s | 1.1% (-0.1 to 1.8) | 2% |
| The same, of the checkpoint's duration | 5.0% (-0.3 to 8.2) | 10% |
| Speed after a node detaches, over that before | 1.17 (1.02 to 1.31) | 0.85 |
| Speed in the first 4 s after a node dies and the job is restored, during the rebuild; one run on a busy machine | 0.32 | **0.85: missed** |

With `--loss kill`, those 4 s begin after the restored job's first four steps, which took 17 s in one run at a load average of 50.

### Model speed beside MPI

Release bdbc94e, with no checkpoints, alternating with Open MPI over TCP, with the same kernels and equal results. One case ran at a time, with `--runs 1`.
A ratio is Floe's speed over that of the MPI run after it, and a target is judged by the median ratio. MPI's own speed varied by up to a factor
of 1.95 between runs, so a median within about 0.1 of its target may fall on the other side in another series.

#### With `floe_exchange`

The first row is `speed.py --cases ocean-3d ocean-3d-multicore`, and the others are `exchange.py --nodes 8 2 --cases CASE`. Each has 8 tasks on 8 cores.
`layers` and the three cases after it have the halos of a three-dimensional model.

| Case | Floe on 8 nodes, steps/s | MPI, steps/s | Ratio on 8 nodes | Ratio on 2 nodes of 4 tasks | Target |
|---|---|---|---|---|---|
| `ocean-3d`: floe-ocean, 1 degree, 30 levels | 41.2 (36.5 to 53.6) | 50.6 (46.5 to 77.0) | **0.79 (0.70 to 0.81): missed** | **0.81 (0.80 to 0.86): missed** | 0.9 |
| `layers` | 39.2 (30.6 to 46.4) | 40.0 (35.7 to 51.1) | 0.91 (0.86 to 0.98) | 0.97 (0.90 to 1.00) | 0.9 |
| `layers-unaligned` | 42.7 (39.4 to 59.7) | 52.0 (50.8 to 68.2) | **0.82 (0.78 to 0.88): missed** | 0.91 (0.82 to 1.00) | 0.9 |
| `substeps`: 50 a step | 25.5 (22.3 to 26.3) | 26.6 (25.3 to 33.6) | **0.88 (0.76 to 0.99): missed** | 1.07 (0.92 to 1.09) | 0.9 |
| `sums`: the same with global sums | 20.5 (20.2 to 24.1) | 27.5 (24.3 to 27.6) | **0.83 (0.74 to 0.87): missed** | 0.97 (0.96 to 1.21) | 0.9 |
| `small-tiles`: 20 x 20 columns | 337 (307 to 338) | 370 (330 to 377) | 0.91 (0.90 to 0.93) | 1.46 (1.40 to 1.50) |  |
| `jacobi`: 4096 x 4096 | 148 (142 to 159) | 140 (128 to 173) | 1.06 (0.92 to 1.11) | **0.90 (0.87 to 0.96): missed** | 0.95 |
| `jacobi-small`: 1024 x 1024 | 3,488 (3,379 to 3,716) | 4,454 (4,376 to 5,282) | **0.76 (0.70 to 0.80): missed** | **0.89 (0.87 to 0.92): missed** | 0.95 |
| `allreduce` of one value | 12,500 (12,300 to 17,370) | 12,090 (12,090 to 18,870) | 1.02 (0.92 to 1.03) | 2.17 (2.17 to 2.22) | 1.0 |

With `--nodes 1`, beside shared-memory MPI, the target is 1.0. `substeps` reaches 1.05 (0.77 to 1.10), and `jacobi-small` **0.97 (0.88 to 0.98): missed**.

#### With halos in place

`speed.py --scale 0.5 --cases CASE`. One of the three runs of `ocean` exceeded a timeout of 25 s for both programs and their setup, for an unknown reason.

| Case | Floe, steps/s | MPI, steps/s | Ratio | Target | Ratio in c57a3f2 |
|---|---|---|---|---|---|
| `ocean`: two-dimensional, ETOPO5, 16 nodes; two runs | 83.4 (79.7 to 87.1) | 96.8 (94.4 to 99.3) | **0.86 (0.80 to 0.92): missed** | 0.95 | 0.81 (0.75 to 0.82) |
| `layers`: 8 nodes of one core | 18.2 (18.1 to 19.6) | 37.5 (36.2 to 37.8) | **0.50 (0.48 to 0.52): missed** | 0.6 | 0.25 (0.25 to 0.35) |
| `layers-multicore`: 2 nodes of 4 tasks | 24.6 (24.5 to 30.2) | 38.7 (31.9 to 46.6) | 0.65 (0.63 to 0.77) | 0.6 | 0.45 (0.40 to 0.55) |
| `substeps`: 8 nodes of one core | 11.6 (10.8 to 12.4) | 31.2 (31.0 to 32.1) | **0.37 (0.35 to 0.39): missed** | 0.45 | 0.08 (0.07 to 0.08) |
| `substeps-multicore`: 2 nodes of 4 tasks | 16.5 (13.8 to 17.3) | 27.6 (26.0 to 28.8) | 0.57 (0.50 to 0.66) | 0.45 | 0.22 (0.21 to 0.25) |
| `jacobi-confined`: 4096 x 4096, 8 nodes of one core | 133 (130 to 171) | 153 (151 to 176) | **0.87 (0.86 to 0.97): missed** | 0.9 | 0.84 (0.78 to 0.95) |
| `jacobi` under `taskset -c 0-7`: the same with no binding | 87.9 (85.0 to 88.1) | 158 (142 to 160) | **0.56 (0.53 to 0.62): missed** | 0.9 | 0.52 (0.43 to 0.62) |
| `jacobi-small-confined`: 1024 x 1024, 8 nodes of one core | 2,107 (1,994 to 2,812) | 5,528 (5,349 to 7,838) | **0.37 (0.36 to 0.38): missed** | 0.55 | 0.19 (0.19 to 0.20) |
| `jacobi-one-node`: 24 tasks, beside shared-memory MPI | 14,210 (12,580 to 15,790) | 13,710 (10,990 to 13,960) | 1.13 (1.04 to 1.14) | 1.0 | 1.07 (0.97 to 1.19) |

These cases are from release 66acf68, with ratios of medians:

| Case | Floe, steps/s | MPI, steps/s | Ratio | Target |
|---|---|---|---|---|
| `jacobi`: 4096 x 4096, 8 nodes | 217 (212 to 217) | 226 (205 to 241) | 0.96 | 0.95 |
| `jacobi-unaligned`: 4001 x 4001 | 189 (169 to 219) | 227 (222 to 275) | 0.83 | 0.8 |
| `cg`: 2048 x 2048, 8 nodes; six runs | 156 (105 to 233) | 207 (159 to 234) | 0.75 | 0.7 |
| `tiles`: a 2-D decomposition, 16 nodes | 239 (201 to 252) | 298 (243 to 374) | 0.80 | |
| `exchanges`: three a step, 8 nodes | 277 (246 to 320) | 436 (396 to 463) | 0.64 | |

### MPI jobs

Release builds on an otherwise idle 32-core AMD EPYC virtual machine. `mpi.py speed --seconds 1.5` alternates plain `mpirun` and `floe mpirun`, with 8 ranks
on the same cores. With Open MPI's shared memory, single runs vary by 20%, so those ratios cannot show a loss of 2%.

| Library, step | `mpirun`, steps/s | `floe mpirun`, steps/s | Ratio of medians; the target is 0.98 |
|---|---|---|---|
| Open MPI, 17 us; six runs | 60,100 (53,400 to 72,200) | 67,100 (48,500 to 77,900) | 1.12 |
| Open MPI, 150 us; six runs | 6,540 (6,170 to 8,020) | 6,510 (5,580 to 8,490) | 1.00 |
| Open MPI over TCP, 100 us | 10,290 (10,280 to 10,360) | 10,070 (10,020 to 11,460) | 0.98 |
| MPICH, 22 us | 46,200 (46,000 to 50,400) | 45,300 (44,600 to 49,600) | 0.98 |
| MPICH, 180 us | 5,600 (5,550 to 6,930) | 5,750 (5,650 to 6,750) | 1.03 |

`mpi.py saves --nodes 64 --disk-rate 3 --network-rate 50 --hot-size 200` saves 860 MB of incompressible files, 800 MB of them on 4 nodes. The roofline is 5.60 s.

| | Three runs | Target |
|---|---|---|
| The ranks' write to memory | 0.12 to 0.13 s | |
| Alarm to safe | 6.38, 6.41 and 6.70 s: the write and 1.12, 1.12 and 1.17 rooflines. The prediction was 8.3 s. | 1.15: **missed once** |
| A hot rank's bytes to one such disk (`mpi.py own-disk`) | 68.7 s in one run, on a loaded machine: 10 times the freeze | 4 times the freeze |
| The ranks' stall in a checkpoint | 1.35 to 1.39 s, since they also wait for the copy into the space | The write alone: **missed** |

### Load balancing

`balance.py`: Jacobi with 64 tasks on 8 nodes of one core each, beside MPI's equal bands on the same cores. The rates include the
time before and during the moves.

| Case | Floe, steps/s | MPI, steps/s | Ratio | Target |
|---|---|---|---|---|
| `uneven`: a quarter of the rows cost more | 122 (102 to 137) | 85 (84 to 86) | 1.44 | **1.5: missed** |
| `slow-node`: a busy loop shares one core | 172 (159 to 187) | 46 (45 to 48) | 3.7 | 1.5 |

The busy loop costs MPI far more than half of its speed. Against half of its rate in `jacobi-confined`, the ratio is 1.6.

In `detach`, a job stalls for 0.90 s (0.87 to 0.90): at most 1.15 times what the link needs, against a target of 1.5.

### Paging

`paging.py` under `taskset -c 0-7`, release 482395f: 4 threads and 2 GiB. In 482395f, the other 24 cores ran `freeze.py` meanwhile.
[The journal](paging.md) has the profiles.

| | Measured | Target | c57a3f2 |
|---|---|---|---|
| Sequential first touch, over that of anonymous memory | 0.64 (0.53 to 0.67) | 0.6: **missed once** | 0.25 (0.24 to 0.29) |
| The same in random order | 0.25 (0.20 to 0.26) | **0.6: missed** | |
| The same with a stride of 1,000 pages | 0.33 (0.31 to 0.34) | **0.6: missed** | |
| Writers' stall at a stop point, ms/GiB | 10.0 (9.3 to 12.1) | 15 | 33.7 (33.5 to 36.8) |
| Re-dirtying after a checkpoint, GB/s | 6.6 (6.0 to 6.8) | | 5.3 (5.3 to 5.4) |
| Time that a continuous writer loses to a checkpoint, over its duration | 0.51 (0.27 to 0.51) | **0.2: missed** | 0.86 (0.64 to 0.90) |

## The manual's figures at e5009f1a

A figure that names no release is from a12fd087 or shortly before. `recovery.py` took 1.18 and 1.30 s from the restore until full speed, on the busy Xeon.

### With `floe_exchange`

The first row is `speed.py --cases ocean-3d ocean-3d-multicore`, and the others are `exchange.py --nodes 8 2 --cases CASE`.

| Case | Floe; MPI on 8 nodes, steps/s | Ratio on 8 nodes | Ratio on 2 nodes of 4 tasks | Target |
|---|---|---|---|---|
| floe-ocean, 1 degree, 30 levels | 67; 90 | **0.73 (0.72 to 0.88): missed** | 0.90 (0.73 to 0.94) | 0.9 |
| `layers-unaligned` | 41; 60 | **0.76 (0.69 to 0.76): missed** | 0.94 (0.88 to 0.96) | 0.9 |
| `substeps`: 50 a step | 23; 27 | **0.87 (0.85 to 0.99): missed** | 0.95 (0.88 to 1.21) | 0.9 |
| `sums`: the same with global sums | 18; 20 | **0.89 (0.83 to 0.95): missed** | 1.00 (0.93 to 1.02) | 0.9 |
| `jacobi`: 4096 x 4096 | 125; 205 | **0.77 (0.61 to 0.83): missed** | 1.27 (0.93 to 1.42) | 0.95 |
| `jacobi-small`: 1024 x 1024 | 3,720; 4,414 | **0.82 (0.75 to 0.93): missed** | **0.89 (0.73 to 1.10): missed** | 0.95 |
| `layers`; busy Xeon | | 0.93 (0.82 to 0.98) | 1.08 (1.06 to 1.12) | 0.9 |
| `allreduce` of one value; busy Xeon | | 1.04 (0.97 to 1.25) | 2.15 (1.96 to 2.16) | 1.0 |

The ratios depend on the processor: on the busy Xeon, [floe-ocean reached 0.94 on 8 nodes](halo-exchange.md#the-first-profile). On one node there,
beside shared-memory MPI, the target is 1.0: `substeps` reached 1.02, floe-ocean **0.98: missed**, and `jacobi-small` **0.97: missed**.

### With halos in place

`speed.py --scale 0.5 --cases CASE`, on 8 nodes unless stated.

| Case | Floe; MPI, steps/s | Ratio | Target |
|---|---|---|---|
| `layers` | 19; 34 | **0.59 (0.53 to 0.60): missed** | 0.6 |
| `substeps` | 14; 29 | 0.45 (0.42 to 0.55) | 0.45 |
| `jacobi-small-confined` | 2,213; 5,991 | **0.37 (0.33 to 0.38): missed** | 0.55 |
| `jacobi` under `taskset -c 0-7`; one run, since the series timed out in two | 140; 213 | **0.66: missed** | 0.9 |
| `jacobi-confined`; busy Xeon | 161; 175 | 0.92 | 0.9 |
| `layers-multicore`: 2 nodes; busy Xeon | 42; 50 | 0.84 | 0.6 |
| The two-dimensional ocean, confined, with `--no-balance`; busy Xeon | 74; 88 | **0.84: missed** | 0.95 |
| `jacobi-one-node`: 24 tasks, beside shared-memory MPI; bdbc94e | 14,210; 13,710 | 1.13 (1.04 to 1.14) | 1.0 |
| `jacobi-unaligned`: 4001 x 4001; 66acf68 | 189; 227 | 0.83 | 0.8 |
| `cg`; 66acf68 | 156; 207 | 0.75 | 0.7 |

### Load balancing

`balance.py`: 64 tasks on 8 cores, beside MPI's 8 equal bands. In the uneven cases, a quarter of the rows cost more.

| Case | Speed over MPI's | Target |
|---|---|---|
| `uneven-3d`, 8 nodes, after the moves; busy Xeon | **1.80 (1.69 to 1.93): missed** | 2.0 |
| The same on 2 nodes | **1.95 (1.89 to 2.06): missed** | 2.0 |
| The same on 8 nodes, with 3 substeps in place of 25 | 2.35 (2.27 to 2.48) | 2.0 |
| `uneven`: Jacobi, including the moves; 66acf68 | **1.44: missed** | 1.5 |
| `slow-node`: a busy loop shares one core; 66acf68 | 3.7, or 1.6 if MPI lost only half of its speed | 1.5 |
| `detach`: the stall over the link's time; 66acf68 | At most 1.15 | At most 1.5 |

### Processor cost

`freeze_cpu.py --dirty 8192`: incompressible pages on one of 12 nodes, with 32 cores and no rate limits. The CPU time is that of all nodes,
and includes the copies of tmpfs. [The journal](data-path.md#passes-over-a-byte) has the profiles, and lower costs on ext4.

| | Measured | Target |
|---|---|---|
| Freeze, GB/s | 4.04 (4.00 to 4.11) | |
| The same with `--hot-cores 8` | 3.58 (3.50 to 3.72) | **4.5: missed** |
| Freeze, CPU seconds a GB | 4.7 (4.6 to 4.8) | **2.0: missed** |
| Reading back, GB/s | 1.58 (1.56 to 1.61) | **3: missed** |
| Reading back, CPU seconds a GB | 4.6 (4.5 to 4.7) | **2.4: missed** |

### Paging and checkpoints

`paging.py` under `taskset -c 0-7`: 4 threads and 2 GiB. A loss is the writer's lost time over the checkpoint's duration.

| | Measured | Target |
|---|---|---|
| Sequential first touch, over the rate of anonymous memory | 0.76 (0.67 to 0.76) | 0.6 |
| The same in random order | 0.40 (0.39 to 0.45) | **0.6: missed** |
| The same with a stride of 1,000 pages | 0.34 (0.33 to 0.35) | **0.6: missed** |
| Writers' stall at a stop point, ms/GiB | 11.1 (10.9 to 11.9) | 15 |
| Re-dirtying after a checkpoint, GB/s | 6.6 (5.8 to 7.0) | |
| A continuous writer's loss in a first checkpoint | 0.26 (0.22 to 0.44) | **0.2: missed** |
| The same in a later one | 0.34 (0.30 to 0.57) | **0.2: missed** |
| `ocean_checkpoint.py`: floe-ocean's loss, with 3.8 GB; two runs on the busy Xeon | 0.21 to 0.25 | **0.2: missed** |
| `rewriting_job.py --loss none`: the loss with 30 MB/s disks; 482395f | 0.05 (0.00 to 0.08) | 0.1 |

### Remote memory

`memory.py` on 4 nodes, release f58a96d. The rates fell below their target on a busy host.

| Case | Measured | Target |
|---|---|---|
| Random read miss, p50 in us | 119 (97 to 139) | **35: missed** |
| The same, p99 | 239 (187 to 263) | **150: missed** |
| The floor: a bare userfaultfd fault and TLS round trip, p50 | 82 (67 to 94) | |
| Sequential read, GB/s | 1.22 (1.19 to 1.31) | 1 |
| `floe import`, GB/s | 1.34 (1.27 to 1.47) | 1 |
| `floe export`, GB/s | 1.47 (1.37 to 1.50) | 1 |

## From e5009f1a to 6214382d and 2481d0bb

Two series of three alternating runs on a 32-core AMD EPYC virtual machine that ran nothing else, one case at a time. Cells are medians and ranges.
The first series used the newer `paging.py` for both commits. Its second commit compressed a checkpoint's images with any `memory`.

| | e5009f1a | 6214382d |
|---|---|---|
| `paging.py`, first checkpoint: duration, s | 1.59 (1.43 to 1.81) | 0.82 (0.80 to 0.84) |
| The writer's loss, s | 0.41 (0.21 to 0.79) | 0.60 (0.51 to 0.62) |
| Their ratio | 0.26 (0.15 to 0.44) | 0.74 (0.62 to 0.74) |
| A later checkpoint: duration, s | 1.21 (1.02 to 1.33) | 0.77 (0.75 to 0.80) |
| The writer's loss, s | 0.34 (0.05 to 0.51) | 0.60 (0.58 to 0.63) |
| Their ratio | 0.34 (0.04 to 0.38) | 0.78 (0.77 to 0.78) |
| `ocean_checkpoint.py`, six checkpoints: duration, s | 7.5 (7.3 to 7.6) | 7.7 (7.4 to 7.8) |
| The model's loss, s | 1.87 (0.08 to 2.83) | 1.84 (1.54 to 2.33) |
| Their ratio | 0.25 (0.01 to 0.39) | 0.25 (0.20 to 0.32) |
| The node's peak memory, MB | 2,471 (2,468 to 2,506) | 2,016 (1,973 to 2,058) |
| `recovery.py`: from the node timeout until full speed, s | 3.65 (1.77 to 3.77) | 3.68 (3.66 to 3.72) |
| Of which the restore, s | 2.50 (0.57 to 2.57) | 2.54 (2.52 to 2.54) |

The cause of the 2 s between the fastest restore and the other five was not examined. At 2481d0bb, four checkpoints of `ocean_checkpoint.py` had ratios of 0.16 to 0.24.

In the second series every pair of ranges overlaps, so it shows no change. In the first run of 2481d0bb the virtual cores waited 57 s for the host's,
against at most 7 s in the other five runs, and that run has its lowest freeze and read rates. One run of `uneven-3d` at e5009f1a exceeded a timeout of 40 s,
where the others took 37 to 39 s, and left no time for `cg`.

| Ratio to MPI, unless stated | e5009f1a | 2481d0bb |
|---|---|---|
| `layers`, in place | 0.60 (0.49 to 0.74) | 0.59 (0.44 to 0.62) |
| `layers-multicore` | 0.79 (0.69 to 0.86) | 0.98 (0.83 to 0.99) |
| `substeps` | 0.45 (0.43 to 0.55) | 0.42 (0.39 to 0.45) |
| `jacobi-confined` | 0.91 (0.89 to 1.01) | 0.88 (0.69 to 0.91) |
| `jacobi-small-confined` | 0.35 (0.32 to 0.35) | 0.32 (0.31 to 0.35) |
| `jacobi-unaligned` | 0.74 (0.62 to 0.97) | 0.79 (0.72 to 0.83) |
| `jacobi-one-node` | 1.12 (1.12 to 1.20) | 1.11 (1.10 to 1.15) |
| `cg` | 0.43, 0.59 | 0.67 (0.54 to 0.70) |
| `uneven-3d` | 1.90, 1.92 | 1.98 (1.74 to 2.03) |
| `freeze_cpu.py --dirty 8192`: freeze, GB/s | 4.23 (3.86 to 4.33) | 3.95 (2.43 to 4.14) |
| Reading back, GB/s | 1.55 (1.46 to 1.65) | 1.58 (1.19 to 1.74) |

`memory.py` and `uneven` ran only at 2481d0bb. So it is not known whether the code or the machine lowered `floe import` from 1.34 to 0.76 GB/s, and `uneven` from 1.44 to 1.31.
