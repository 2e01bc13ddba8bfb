# The dirty bound

## Problem

A freeze must fit its deadline whatever the application has written. The first implementation had the right invariant
(credit before a page becomes writable) but had run only in the simulator. Reading it showed four defects:

- A hot node needed three periodic heartbeats, up to 600 ms, to get idle nodes' credit, and wrote back meanwhile.
- A node that lost credit stalled completely until it was under the new limit: over a minute with a 4 minute deadline.
- Credit came back a stripe at a time, and stripes complete in groups, at the end of a 100 ms disk batch.
- The limit followed every sample of the rate meters.

Prior work: Viyojit bounds dirty pages to a battery on one machine, and
Linux's `balance_dirty_pages` paces writers with short pauses in place of a hard stop.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Getting credit | The node asks at half its limit, and the leader runs its three rounds at once | Limits that overlap, relying on nodes not being hot together: no bound. Waiting for the periodic rounds: needless writes. |
| Pacing | Completed credit is withheld and released at 1/32 every 4 ms. It needs no rate estimate. | A token bucket at the drain rate: it is a lone writer's rate, so it is wrong when all write. |
| Giving credit up | Half of each page written back | At once. It is kept for a slowdown, where the deadline is at stake. |
| Jitter | A dead band of 20% around the limit; the flush time of 40% leaves room for it | A slower mean: see below. |
| The peak | It restarts when the limit falls below it, so that the two are comparable, but never after an overrun. The overrun and the lifetime peak are reported too. | Only a lifetime peak: it exceeds the limit whenever credit has moved. |
| Counting independently | Acknowledged writes minus the distinct pages found in the disks' files | A freeze's `flushed_bytes`: one sample a run, from Floe's own page table. |

The rejected options in this table were reasoned about, not measured. The four defects were fixed in one commit, so
their separate gains are not known.

## Calibrating the prediction

Predicted over real time, 12 nodes, a 2 s deadline, 9 freezes for each figure:

| Version | 3 MB/s disks, 25 MB/s links | 6 MB/s disks, 5 MB/s links |
|---|---|---|
| A fixed 250 ms for the protocol | median 1.54, lowest 1.25 | median 1.74, lowest 1.32 |
| Three measured commits and 50 ms, with the fixes below | median 1.28, lowest 0.96 | median 1.27, lowest 1.13 |

An empty freeze takes 10 to 134 ms on 1 to 16 nodes, so the constant dominated. Logging each change of a limit found more:

- My guess was that the link probe was too low under load. It was too high: the best of all its transfers included short
  ones that fit in the limiter's burst, and a 25 MB/s link measured over 28. Now only the two longest count.
- The limit fell by 40% while a node only read zero pages. The manifest was charged as if every owned page were an extent
  of its own. It is now counted, whenever a sixteenth of the pages may have changed.
- One sample of 21 MB/s replaced the path rate. A fall of under a quarter is now averaged.
- A longer history in the disk meter (weights of 0.85 and 0.75) failed the test of its recovery time. The weight stays
  0.7, and a fall needs two slow samples.

With 70 ms in place of 50, at a load average of 100, 28 of 194 predictions were too low. In most, the writers had
dirtied 20 to 60% more between the status and the stop. A stalled node now counts with its whole limit. That left 4 of 204 too
low, at load averages of 100 to 160, but raised the median from about 1.2 to 1.5: stripes in flight count as wholly unwritten.

## Taking the error apart

Logging the prediction's inputs and the time of each phase, for six cluster shapes at load averages of 60 to 115, gave:

| Error | Size | Change |
|---|---|---|
| A stalled node counted with its whole limit | Its dirty pages were typically 80 to 90% of that, and changed little by the stop | Pages in use, plus free credit at the recent dirtying rate. Credit withheld for pacing does not count. |
| A margin of 5% on rates that already had margins of 10 and 12% | 5% | Removed |
| 70 ms to fill the pipeline | Real from idle (40 to 77 ms). Under writeback the flush took about 50 ms *less* than bytes over rate. | Three stripe times, and none while writers stall |
| The command's start and reply | 20 to 30 ms, not modelled | 40 ms |
| The commit time was often 0 | A commit that changed nothing was a sample | Only real commits count |
| The disk rate | Often half the real one, since the slowest of 12 estimates counts | See below |
| A whole step for the boundary | Half a step on average | The rest of the step |

Without the new disk meter's last part, the medians under saturating writers fell from 1.5 to between 1.16 and 1.32.
A weighted median in place of the meter's mean did not cure the halved rates after small flushes. The likely cause is
that isolated batches of 5 to 20 ms measure thread wake-ups, so a busy period now counts only from half a full batch.

A writer that had finished 15 ms before the status looked active with an idle time of 20 ms, and added 30 to 50%. It is 8 ms now.

## Unequal disks

Up to 12 holders, the free space was that of the fullest disk times their number, so one small disk bounded the cluster.
`HolderSpace` now fills the disks of each set at equal rates and narrows the stripes as the writers do. Limiting each
disk's share to what it writes in the flush time gives the credit, and the inverse gives the prediction, with full disks.

A detach was admitted up to 88% of the remaining disks. On 32 disks of 16 MiB its migration filled them to between 8 and 15 MiB,
failed on the fullest until the deadline, and left no credit. At 75% the last wave is refused at once.

## The prediction on small idle machines

On 8-core machines the prediction was below the real time in 17 of 468 freezes with no fault, although a loaded 32-core machine
had shown none in 111. Three causes were seen:

- At a deadline of 20 s, a flush by one writer was 2 to 3% slower than predicted. 5% is now added to the flush term. The lowest
  ratio of 12 further freezes was 1.04.
- At 5 s, one writer on 12 nodes flushed at either 25 or 20 MB/s. A relayed flush measured a path rate close to the disks'
  rate, so the next one used no relay, and its link carried the parity. The choice now also looks at the probed link rate.
  Of 24 such freezes on 32 cores, 3 were predicted too low before (lowest 0.94) and none after (lowest 1.10). Some still
  flush at about 20 MB/s.
- At 2 s the cluster's limit moved between 10 and 20 MB. The guess was a stall of the host. It was wrong: see below.

## Finding the cause of each low prediction

The prediction bounds a freeze that starts within 100 ms, so it must cover whatever the writers can still be granted. A
temporary log of its inputs, of each disk batch and of each stripe gave these causes, on 12 nodes at a 2 s deadline and load
averages of 40 to 160:

| Cause | Evidence | Change | Effect |
|---|---|---|---|
| Compaction halved the measured disk rate, and competed with the flush | The slow samples were at 1.5 of 3 MB/s, each beside a read. Lowest ratio 0.70. | A batch that overlaps a compaction read is no sample, and compaction pauses during a freeze | The limit stays near 20 MB. Alone, it left 2 of 120 too low. |
| That pause ended after 250 ms without a new fragment, while the backlog drained | The root of the cut took 45 to 65 ms | 1 s | At most 15 ms |
| The next heartbeat granted more credit | Up to 14% more was flushed than forecast | The leader runs its allocation ahead, and a stalled writer takes all free credit | With the row above and the next: lowest 1.10 of 225, but medians of 1.40 to 1.41 |
| Fragments that queued on their writer's link were taken for stragglers | Rewrites in 14 of 60 freezes on 5 MB/s links, up to 16 | The straggler delay covers that queue | None in the lowest cases since. The simulator's links are FIFO and do not reproduce it. |
| Stripes in flight counted as unwritten | They are 60 to 70% of the dirty bytes | A fifth counts as done | Medians 1.26 and 1.34 |
| The first path sample was a quarter too low, because the window grew during it | 3.4 MB/s where 4.4 was attained | A sample is a range, and the nearest value counts | The median on 5 MB/s links fell from 1.34 to 1.30 |
| Four writers chose one relay at random too often | Its stripes ended 200 ms after the others: 0.89 | The relay with the fewest stripes | Not seen again. For a lone writer it cost 1% over 16 seeds, so that one still chooses at random. |
| The first stripes waited 120 to 160 ms behind compaction | 0.91 and 1.00, within 250 ms of the writers' start | No progress counts in the first 400 ms | 1.02 or more, replayed from the logged inputs |
| One writer's stripes reached the disks together | 1.03 to 1.08 with a link of 87% of the disks' rate | An eighth in place of a fifth | Not measured alone |
| No commit had been timed before the first freeze | 0.97 | Three times the fastest publish | Not measured alone |

The fractions are calibrated, not derived. Stripes that share a link are half done on average, and those in a disk's queue have
not begun. Replaying the logged inputs, a half with a constant pipeline time gave ratios down to 0.72, 0.3 gave 0.97, and
no progress with no 5% for the spread left the median at 1.35. Letting compaction yield to all writeback was rejected without a
measurement: a sweep holds the placement lock, for which a detach waits.

With all of these, 9 of 816 predictions were too low at load averages of 50 to 200, 8 of them near a scheduling delay of 26 ms or
more in an unrelated process. The present code has not been measured on an idle machine.

## Probing again

The start-up probes of 256 unthrottled nodes read 50 to 90 MB/s, and a hot node then flushed 2 GiB at 1.2 GB/s: predicted 7.5
times too high. The leader now lets one hot node at a time probe again. For 2 GiB on one of 12 unthrottled nodes, in single runs
at changing loads:

| Probe | Predicted over real |
|---|---|
| Only at start-up | 3.6 |
| 4 MiB alone | 2.4 |
| 64 MiB alone | 0.61 and 0.64: TLS is faster than a flush, which the event loop limits |
| 16 MiB, encoding each message while the others are sent | 1.25 and 0.93 |
| 16 MiB, plus the time to copy, checksum and encode, with no overlap (chosen) | 1.36 and 1.70; 1.62 and 0.92 on 256 nodes |

The rate for when all nodes write stays that of the simultaneous probe, which is the right one for a shared fabric. A probe
is now 16 messages: with 4, the simulator's store-and-forward links read a fifth too low.

The error under floe-ocean was not the probes'. Its initialization is one step of 7 s, and the estimate of the step time lost
only 1/64 of that in each step of 38 ms. Forgetting the first half of the steps whenever their number doubles drops it at
step 8, and still covers a slow step that recurs. The ratio on 256 nodes fell from 6.8 to 1.4.

## Open

- CPU starvation looks like a slow disk while it lasts, and a later one cannot be predicted.
- With several sets and slow disks, a flush can take 1.4 to 1.75 times the disks' roofline in the simulator (10 writers of
  40 nodes, 3 or 24 of 96, at 0.25 to 0.5 MB/s). The prediction assumes that all disks are used evenly, and was 0.73 to 0.95 of it.
  That preceded the sharing of disks by pending bytes, after which 64 writers of 256 real nodes took 2.33 s, predicted as 2.81 s.
- Hot nodes that share one machine's processors each probe them alone: four unthrottled ones of 12 were predicted at 0.81 of
  their time, at a load average near 170.
- Equal flushes of 0.6 s differ by about 100 ms, because a window of 400 ms lets stripes reach the disks in bursts. That
  leaves little room between a ratio of 1 and a median of 1.3. A smaller window was not tried.
- The forecast of further credit, the straggler delay and the choice among relays have benchmarks but no test of their own.
- The limits do not prevent the worst sharing, one node at its link's limit while all others hold some credit. It takes
  up to 80% of the deadline with no fault, and the prediction models it.

## Tuning thresholds of dirty credit

These details were moved here from `docs/internals/dirty-credit.md`, which defines the terms.

### Limits

Credit enforces the dirty bound. A page takes one page of credit before it becomes writable or is requested for
writing, and returns it when its stripe is synced. A node measures its working set as its dirty pages plus those that it wrote
back for lack of credit. It forgets the latter after 5 s with no such writeback.

| Quantity | Rule |
|---|---|
| Flush time | 36% of the deadline, and at most 56 s in a systemd scope, which a shutdown kills after 90 s. It does not depend on the steps of jobs, since less credit would lengthen them. |
| While a freeze waits for jobs | Also at most half of its remaining time, and 74% of the time until its margin, with no hysteresis. So writers slow down, and the freeze ends its wait by the pages that are dirty, not by a forecast. |
| A node's limit | At most its drain rate times the flush time, less its manifest, and at most 7/8 of `memory`. At least 64 pages while the disks have room. |
| The sum of the limits | At most what all disks and links store in the flush time, parity included, and what the disks have room for. A disk takes at most one fragment of a stripe, so a fast disk counts only as far as the rest of its holder set keeps up. A holder counts at the lesser of its disk's and its link's rate. The total rate counts up to twice that without the two fastest holders of each set. |
| Room | Disks of unequal size fill at equal rates, and stripes get narrower as disks become full. A holder set has room while three of its disks do. |
| Hysteresis | A limit follows a rate once that has risen by a fifth or fallen by a sixth, or risen by 3% while writers stall. The node logs each change. |

The limits assume that the flush has the disks and links to itself. So from the stop point of a freeze until its end, a read of a page
that its node does not have in memory waits, and disks serve no reads. A retry of a failed alarm pauses reads for
only half of its time.

Grants that are already queued cannot be recalled, so their queues are bounded (`coherence/protocol/grant_window`). While an owner's grants
fill 200 ms of its link, and at least 1 MiB, each further one has a single page, and pauses its reader's prefetches. So does a grant that
takes over 500 ms. A node prefetches at most what its own link carries in 500 ms.

### Measuring the rates

Each disk is probed at start-up, and each link at a restore. After that every batch and stripe updates the rates. A link's rate falls
by over a quarter only after 3 s of slow stripes or with the last of them, and is never below the throughput of the last 2 s. Reads
do not lower a disk's rate, since a freeze pauses them, and compaction pauses on a disk that a freeze writes to.

The first link probes run on all nodes at once, so they give the rate for when all nodes write. A node may be faster alone.
So once it has 1 s of dirty pages, or half of its highest limit, it probes again, at intervals that double from 1 s, until stripes
have measured its link. These probes store nothing and can only raise the rate. If over a third of the nodes qualify, all probe
at once, which also raises the rate for when all write.

A node that holds no fragments and writes stripes narrower than 8+2 divides the probed rate by the copies of a page, until stripes have
measured it.

Those probes are short, so they miss a shared bottleneck such as a rack's uplink. A **verification** finds it: several nodes at once
send 500 ms of the rate that their limits assume, to all holders of their sets. A node that twice attains under 65% of it takes the
result as its rate, which then only a verification or stripes can raise. The same holds for a node that is twice as fast alone.
All nodes probe and verify at a restore, and 1 s after a `network_rate` has risen. Those that have had many
dirty pages repeat it at intervals that double, and whenever the limit of one has grown by half. While a node is throttled, those
with a lowered rate try every 5 s to raise it.

### Moving credit

The leader grants credit in its heartbeats (`leader/capacity/credit_granter`). It first covers 13/12 of each node's working set, the smallest
first. Nodes that use half of their credit share the rest, up to their own limits, and the other nodes keep what is left. Credit is
granted to another node only after the previous one has confirmed that it gave it up.

| Event | The node |
|---|---|
| Its dirty pages reach half of its limit, or 15/16 | Asks for more, and the leader sends three heartbeats at once. It writes nothing back until the answer, or for 500 ms. |
| They pass 15/16 of its limit | Writes back cold pages, then the least recently dirtied ones. If those are rewritten it chooses at random, so that a small excess costs few writes. |
| A writer stalls | Writes back at full speed, and returns the credit of each stripe in steps of 4 ms. |
| Its credit moves to another node | Lowers its limit by half a page for each page written back, so its writers continue at half speed. |
| A disk or link slows | Lowers its limit at once. Writers stall until the excess is written back. |
| No heartbeat arrives | Keeps its limit, within the disk space that it was granted. |

### Copy-on-write

A thread that rewrites long runs, or faults in rapid succession, regains write access 2 MiB at a time, while other threads copy the
next 12 MiB on each side.

### Cold writeback

A node writes cold pages back only while all of these hold:

| Condition | Reason |
|---|---|
| A quarter of its dirty pages, and at least 32 or all, are cold | Finding them write-protects the others too. Until then the node protects a sample of about 16 pages in 30 s. |
| It has under 8,000 write faults a second | Further faults would slow such writers most. |
| No cut, migration or stalled writer needs the disks, and over a quarter of their space is free for writers | The page may be rewritten before the next cut. |

### The predicted freeze time

| Term | Estimate |
|---|---|
| Step boundary | The longest recent step, less the elapsed part of the current step unless that could be about to end. From the eighth step on, the first half of a job's steps is forgotten whenever their number doubles. |
| Flush | The slowest node's bytes, at its measured rate and an equal share of the disks' measured rate. Disks that become full drop out. Disks that stalled writers keep busy are one batch, 100 ms, ahead. |
| Pipeline | Three stripe times, unless writeback already runs at full speed |
| Protocol | Three measured commit times, and 40 ms for the command |
| Margin | A fifth of the flush, the pipeline and the commits |

A node's bytes are its dirty pages, those in flight, its manifest, and what its active writers add before they are stopped. A stalled
writer is assumed to take all free credit, and all that the next heartbeats would grant.

## Details moved from docs/dirty-bound.md

The manual keeps the rules. These are their edge cases and mechanisms, under the headings that they had there.

### In `floe status`

`dirty_peak_bytes`: It restarts from `dirty_bytes` when the limit falls below it, unless there was an overrun.

### Nodes that share a machine

Nodes on one file system or one physical disk divide its probed rate among their limits, until about a second of writeback has measured them together or
`disk_rate` is set. Other sharing, of a virtual machine's host or of processors that limit the links, shows only in a flush. Until then the limits
and the prediction are too optimistic, so give a local cluster that must meet a real
deadline a `--disk-rate` and a `--network-rate`.
