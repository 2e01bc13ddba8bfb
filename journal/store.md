# The store

## Problem
Dirty pages concentrate on a few nodes, must reach many disks before a deadline, and must survive two lost disks. Nodes
leave and join, and a committed manifest must never be rewritten. All figures are from `store_benchmark`: virtual time,
one seed, given as flush time over the roofline. Nothing here was measured on real disks.

## Prior work
From the project's survey, not re-read: RAMCloud scatters log segments over all disks; Copysets shows that unrestricted
scattering loses data in a correlated outage, hence sets of 16; SCR's schemes add redundancy to the hot node's own disk.

## Decisions made by reasoning, not measured
- **A group is a mask of slots**, not a row of a table. Ten consecutive slots of a ring of 16 cannot avoid two dead nodes
  that are opposite each other, and a table that avoids every pair is large. A mask lets the writer take the ten least
  loaded disks, makes narrow stripes free, and leaves 2 bytes a node in the map.
- **The destination pulls in a migration.** If one holder pushed each stripe, a fragment missing on that holder would hide
  the stripe. The cost is that two destinations that rebuild one stripe both read it.
- **Compaction, not hole punching**, so that file sizes fall too. Deletions are not logged: a fragment's contents are a
  function of its id, so one that reappears is harmless.
- **Batch headers plus an index file for each closed segment.** An index that is synced with each batch would cost a second
  seek and sync. The header costs a page a batch: a hot writer's 3 MB/s holders write 1.33 bytes a byte, busy ones 1.27.
- **Pings, not timeouts, detect silence.** A timeout short enough for a dead node duplicates traffic when all are busy.

## What was tried
Each row changes one thing.

| Change | Case | Before | After |
|---|---|---|---|
| A relay adds the parity | 256 nodes, 1 hot | 1.19 | 1.005 |
| | 64 nodes, 4 hot | 1.21 | 1.09 |
| Penalty for another set from 100 ms to 40 ms | 4 hot nodes in one set | 2.00 | 1.17 |
| The same, to 10 ms | 64 nodes, 4 hot | 1.09 | 1.16 |
| Acknowledgements on the control lane | 1 GbE, even | 2.12 | 1.62 |
| Target latency from 200 ms to 300 ms | 4 hot nodes in one set | 1.16 | 1.08 |
| Stripes of 22 ms of the link, not 40 ms | 1 GbE, even | 1.61 | 1.48 |
| Relay only through a holder that has just reported an idle link (with an idle gap after the probe) | 1 GbE, even | 1.48 | 1.36 |

The penalty ended at 60 ms, which with the 300 ms target gave 1.10 for one set and 1.23 for the even case, against 1.10
and 1.34 at 40 ms. The even case moves between 1.22 and 1.37 with unrelated changes, so that difference may be noise.

## Wrong guesses
- Replies on the bulk lane looked harmless because they are small. They waited behind the holder's own fragments: the
  link probe read 10.6 MB/s on a 25 MB/s link, and a writer that was also a holder became its own straggler (28 rewrites
  on one hot node, then 0).
- Assuming that an unknown peer is idle made every node relay its first window in an even flush.
- With a 100 ms penalty the window shrank before the writer ever tried another set.
- Preferring a full-width stripe to any cost kept choosing a stuck disk on a 10-node cluster. A disk below 1/8 of the mean
  rate is now used only to keep two parities.
- Cancelling an evacuation gave the nodes new slots and moved everything. They now return to their old slots.

## Still missed
Short even flushes take 1.2 to 1.37 times the roofline. A long one takes 1.15; in the simulated disk the sync alone is 8 ms
for each 100 ms batch. With one disk suddenly at a tenth, 20 stripes of the even case are rewritten
([freeze-speed.md](freeze-speed.md) has the later changes). Rewriting only the late fragment would be cheaper, but would change the stripe's group.

## Re-coding read the new coding first

The real time of a simulated detach from 10 nodes varied from 8.1 to 13.2 s, and its prediction doubled the reads to cover that. A trace of the disks showed that the holders that had finished were
saturated with reads. A holder first tried to reconstruct its fragment from the new coding, which read up to seven fragments from those holders, mostly in vain. It now tries a copy, then the old coding,
and reconstructs last. The detach takes 6.1 to 6.2 s in 12 seeds, and one from 6 nodes 11.0 s in place of 11.7 to 16.5. The prediction is 1.1 to 1.7 times the real time.
