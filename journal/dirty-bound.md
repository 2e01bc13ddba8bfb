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
| The peak | It restarts when the limit falls below it, so that the two are comparable | A lifetime peak: it exceeds the limit whenever credit has moved. |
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

## Open

- CPU starvation looks like a slow disk. At a load average of 100 the total limit varied between 9 and 20 MB.
- The limits do not prevent the worst sharing, one node at its link's limit while all others hold some credit. It takes
  up to 80% of the deadline with no fault, and the prediction models it.
