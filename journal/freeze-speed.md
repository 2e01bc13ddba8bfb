# Freeze speed on hundreds of nodes

Nothing above 64 processes had been measured. The suspects were the cluster record, which is broadcast and sealed whole,
the grant per node in each heartbeat, and the five broadcasts of a cut. That guess was wrong: unchanged, 1,000 nodes
started in 10 s, idled on 0.76 cores and froze in 0.4 s. None of those was changed.

## The even flush

The largest gap was 1.2 GB spread evenly over 256 nodes: 3.27 s, 1.68 times the roofline and above the prediction of
2.68 s, where the store's simulator gave 2.52 s. A writer took a holder without a report to have no backlog. So once its own
set had a queue, it overflowed into three other sets that were just as busy. That unbalanced the sets, and on real sockets
also needed up to 48 new TLS handshakes a node during the flush. The handshakes' share is inferred from the gap to the
simulator, not profiled.

Chosen: while most of its own set writes, a writer pings one node of another set, and uses that set only if the node is not
writing. Opening all those links at start-up was not tried, since it would leave the imbalance.

| Seconds | Before | Sample a set first | And abandon a slow disk early |
|---|---|---|---|
| Simulated, `256-even` | 2.52 | 2.26 | 2.26 |
| Simulated, `256-even-slow` | 3.51 | 2.76 | 2.72 |
| Simulated, `12-even-slow` | 3.06 | 3.06 | 3.02 |
| Simulated, `64-even-10x` | 22.51 | 21.58 | 21.58 |
| Simulated, `1000-even` | 1.35 | 1.20 | 1.20 |
| Simulated, `256-one-full-set` | 4.42 | 4.45 | 4.45 |
| Simulated, `64-hot4-slow` | 3.64 | 3.64 | 3.68 |
| Real, even | 3.27 | 2.24, 2.23 | |
| Real, scattered | 2.97 | 1.98 | |
| Real, even with one slow disk | 4.51 | 2.79 | |

The real runs were not alternated, and each figure is one run.

## What failed

The last column abandons a stripe as soon as its pending holder reports under a quarter of the others' disk rate, instead of
after three times the others' latency. It changed the times by about 1% either way, and was dropped.

## Uneven loads

Zipf took 1.152 times the roofline, 16 hot nodes 1.15 and 64 hot nodes 1.44. None was short of processor time, so the causes
were sought in `store_benchmark`, with new scenarios and writers that start up to 15 ms apart.

- A disk serves its queue in order, so writers got shares in proportion to their windows, and under contention all had the
  minimum window. The hottest Zipf writer ran at a tenth of its link until the others had finished, and relayed through none
  of them. Now a holder reports its own pending bytes, the minimum window is proportional to the writer's share of those,
  and any holder with under a quarter of the writer's may relay. A priority queue at the holders was rejected by reasoning:
  it would make stragglers of the small writers' stripes.
- With 4 writers in each set, no set had a writing majority, so all overflowed into each other.
- A status was recorded when its whole stripe completed, with that time. A suddenly slow disk never replied, kept its old
  report of no backlog, and so was the *preferred* holder.

The real runs are one each, on a machine that compilers kept saturated at idle priority. They measure all changes together.

| 256 nodes, over the roofline | Before | After |
|---|---|---|
| Zipf | 1.152 | 1.075 |
| 16 hot | 1.15 | 1.09 |
| 64 hot | 1.44 | 1.17 |
| Even | 1.15 | 1.13 |
| Even, one slow disk | 1.43 | 1.33 |

Each change by itself, simulated with a 1 ms sync and one seed. Rewritten stripes are in parentheses.

| Change | Case | Without | With |
|---|---|---|---|
| The wait for an open write counts as backlog (no overflow) | even, slow disk | 1.33 (28) | 1.23 (19) |
| The first and the shared minimum window are 2 stripes, not 3 (no overflow) | even, slow disk | 1.31 (30) | 1.23 (19) |
| A set is sampled by its recent arrival rate, not its present backlog | 32 hot | 1.33 | 1.14 |
| | even, slow disk | 1.79 (34) | 1.30 (24) |
| A writer leaves a set whose own writers have half as much pending | 64 hot | 1.22 | 1.17 |
| The sampled load must be under 35%, not 50% | 128 hot | 1.13 | 1.10 |
| A target latency of 400 ms, not 300 ms | 16 writers in one set | 1.36 | 1.30 |
| | 32 hot | 1.15 | 1.11 |

The weighted window and the wider choice of relays were not measured apart.

What failed:
- The smaller first window alone made the slow disk worse, 1.89 with 66 rewrites against 1.41 with 39. That exposed the stale
  report.
- A sampled backlog is often zero on a saturated disk, between two batches. With 3 samples every 200 ms from each writer,
  false admissions were certain.
- No overflow at all is best for every balanced load, by up to 0.04, and takes 10.7 times the roofline for 16 writers in one set.
- Breaking ties by rotation instead of at random, and other decay rates for a reported backlog, changed 0.03 or less.

The 256 separate machines then showed a hot writer at 223 MB/s on a link of 315 MB/s or more. A window of 64 MiB over a stripe's
latency of about 300 ms gives that rate, so the limit now rises to 256 MiB with the memory limit. That is inferred, and has not been measured there again.

A disk below 1/8 of the mean rate got no fragment, and so was never measured again. After one stall of such a disk, four nodes
wrote 1+2 stripes until live data filled the other three, and the writers stalled for good. The avoidance now narrows stripes
only until the others are fuller by 1/8.

## 1,000 nodes

Four hot nodes took 2.1 times the roofline in a repeat, with Floe's processes at 13% of a system-wide profile and no hot symbol.
The status showed the cause: a dirty limit of 164 MiB, which is a drain rate of 1.8 MB/s. The start-up probes run while 32 cores
complete some 30,000 TLS handshakes, and a writer that believes the disks to be its limit neither relays nor sends full stripes.
The choice of a relay now also follows from where the last stripe waited. The next run took 1.03 times the roofline, but its
probes were better too, so that is not this change's gain.

An empty freeze took 399 ms, of which the link limiter explains most: the leader sends the record of about 100 kB to 62 nodes, and
each relay to 31. It is now published without its members if they have not changed. With that and one broadcast fewer, two
freezes took 231 and 241 ms. At 256 nodes the phases take 11 ms (hold), 9 (stop), 8 (capture), 10 (flush) and 30 (commit and
seal), and the command's own start and exit 20. Alternating at a load average of 130, the medians of five were 155 and 130 ms
before and 106 and 106 ms after, and the writers' longest stall was 66 and 61 ms before and 60 and 50 ms after.

Without limiters, the hot node's event loop is the limit. It was busy for 2.4 s of a 4 GiB flush: about half in `pread` from the
frames, and an eighth in CRC32C. On the saturated machine the flush took 3.2 and 3.3 s before these changes, and 3.2 and 4.1 s after
them, both of those under `perf`. A later alternation without it gave 2.6 and 3.3 s before, and 3.5, 2.8 and 3.4 s after. That does
not rule out a small loss; the larger window is the first suspect.

The leader had 156 MiB of heap after the start, nearly all of it free. `malloc_trim` every 2 s leaves
30 MiB. It does not trim the top of a secondary arena, which kept 10 MiB for each of 5 threads after a fast flush, so a node now
has one arena.

floe-ocean with 1,000 tasks on ETOPO5 exhausted the machine's 125 GB: each task reads the whole relief, 94 MB, when it starts.
The benchmark now refuses that, and uses ETOPO20 for 1,000 tasks.

## Metadata

A manifest lists every page of its node, so a cut rewrites it whatever is dirty. For pages that were written in order that is
0.009% of the clean data. For single pages it was 48 bytes each, 1.2%, by calculation.

| Option | Verdict |
|---|---|
| Reuse the unchanged parts of the last manifest | Random writes cause the fragmentation, and they touch every part. Not built. |
| A base and a chain of differences | The only one that is independent of the clean data. It needs a bit for each page, which a page's entry lacks, and a restore and the sweep would follow chains. Not built. |
| Varints and a table of stripes | Built: under 10 bytes for a single page. Only fragmented manifests are packed, so that other cuts stay readable by the first release. |

## The writers' stall

At 256 nodes and a load average of 90, the leader's log gave 9 ms for the stop and 13 for the capture. The first writer's record
of its write was committed 15 ms later, and the others' need a second commit. The stall was 42 ms at the median and 57 at the p99,
over 64 writers and 5 checkpoints. In the same run, five empty freezes took 62 to 92 ms.

The resumption was sent after the request for the flush, and competed with it. It now goes first. Alternating at a load average
near 100, the p99 was 85 and 96 ms without that, and 73 and 78 with it. The empty freezes of those runs, which it does not affect,
differed as much, so the gain is not established.

Not built: a node could resume writes to its own pages at its own capture, which would save the 13 ms and the resumption. It needs
proof that no job advances before its home has captured it, and that a late capture cannot undo a freeze.

## Open

- The leader of 1,000 nodes needs 30 MiB, not 16: it has a TLS link to each node, which renews its lease directly.
- Sixteen writers in one set (`256-one-full-set`) take 1.3 to 1.4 times the roofline: the overflow starts after about 0.4 s.
- At 1,000 nodes on one machine the start-up probes read the links too low: a freeze of 12.5 s was predicted to take 87 s. Hot nodes
  now probe again ([dirty-bound.md](dirty-bound.md)), which was measured only up to 256 nodes.
- The page table and the read-back have their own lists, in page-table.md and read-back.md.
- One ocean freeze at 256 nodes, at a load average over 100, took 1.33 s against 1.27. It was not profiled.
- The p99 stall at 256 nodes is over 50 ms on a busy machine; see above for the next step.
- 30 detaches on 1,000 nodes have not been measured by these benchmarks.
