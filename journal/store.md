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

## Tuning thresholds and flush times

These details were moved here from `docs/internals/store.md`, which defines the terms.

### Compression

Compression is lossless, and on unless `compression = false` is in node.toml. A **unit** is 8 consecutive pages of a
stripe. Its zero pages take no space, and the others get the first of these encodings that no later one beats by a margin.
Blobs stay raw, as does a stripe that would shrink by under 1/32.

| Encoding | For | Method |
|---|---|---|
| Packed | Arrays of 4-byte or 8-byte numbers | The finite differences of the nonzero words, with a bit width for each 8 |
| Zstandard | Text, records, repeated values | |
| Filtered | Numbers with repetitions | The same differences, with Zstandard for all but their noisy low bytes |
| Raw | Anything else | After several such units, one in 16 is tried; after such stripes, two a stripe. |

The writer chooses each stripe's effort from its compression time and drain rate (`store/stripe_compressor`):

| Effort | When |
|---|---|
| Huffman codes, a margin of 1/32, and a trial of all encodings every 32 units | 1/20 of the compute pool keeps up with the drain rate, or half while writes are stopped |
| A margin of 1/6, and a trial every 128 units | A thread is idle, or the stripe is durable sooner compressed |
| Only zero pages are removed | Otherwise |

Reading a part of a compressed stripe takes one read for its table, and one for the units. A node caches 1,024 tables.
While a quarter of its memory limit is free, a fault also loads the nearby pages of the same unit.

### Migration

| Change | New layout | Data moved |
|---|---|---|
| A node leaves | Its slot is vacant, or goes to a node that joins the set | Its fragments |
| A node joins | It gets an unused slot | None, unless the set has vacant slots |
| A disk is lost | The old layout marks the slot as lost | Its fragments are rebuilt |
| The mean set falls below 12 nodes | A set becomes read-only, and its nodes write to other sets | Only the leaving nodes' fragments |
| A set has three nodes of a rack, as after its split | Once no node is leaving and the disks have room, members that only keep fragments leave it. If that is not enough for nodes without a rack, all holders are partitioned anew, round-robin by id. | Up to most fragments |
| Fewer nodes than a stripe is wide | The stripe is re-coded, and again when nodes return | The stripe |

A *migration* moves fragments to a new layout. A set keeps its earlier layouts until its migration ends, and readers try them all. Each plan that interrupts a migration
adds one layout, about 60 bytes, to each set that it changes. Each set migrates by itself: its nodes list the stripes on
the set's other holders and pull the fragments that they lack. Holders refuse writes under an older layout, also after the sync.

A stripe needs three disks while its set has three, and a migration gives each holder an equal share. So `leader/disks/disk_excluder`
takes a disk out of the map if it blocks the others. The node keeps its other roles. A *small* disk has under half the capacity of the largest.

| Case | Excluded | Least redundancy |
|---|---|---|
| A freeze's flush has not fit for 1 s | The fullest disks, until it fits. One that its file system limits must itself report that it is full, because a flush may use etcd's reserve. | 0 |
| A migration finds a small disk full, or the regions do not fit after the holders change | Small disks, if the others would admit their detach | That of the cuts before the change |

A disk returns once it is not small, or once no migration is pending and it could take twice the mean share. A second or third
holder needs room for only one replica, both to return and to stay during a migration.

An *evacuation* copies only the fragments of some leaving nodes, and those that they displace. The map then points
the earlier layouts to the new copies, so these nodes can leave while the migration continues.

A rebuild runs 8 copies at a time on each destination, or fewer if their stripes take its disk over 8 s.
While that node flushes or reads pages, it runs one, for a fifth of
the time. If over half of the used space must be garbage, a sweep comes first. `floe verify` counts the fragments that await
a migration as damaged, but does not list them.

A fragment that stays on its node is verified only if its stripe loses a parity.
A migration that meets an unreadable stripe does all its other work and then fails with `kDataLoss`. It skips a stripe
that looks like an abandoned write: in every layout, some intact holder has no record of it. Such a stripe could still be
in use, so a rebuild releases a dropped node's disk only once the holders' indexes show
that every retained cut is whole without it.

### Writing

| Size | Rule |
|---|---|
| Stripe | A fragment takes 22 ms of one disk, and the stripe 22 ms of the link. At most 4 MiB, and 1/8 of the buffer limit. While pages compress, it holds up to twice as many. |
| Window: a writer's stripes in flight | Starts at 2, and grows up to the buffer limit while stripes complete within 400 ms or 2.5 batches of their disks. Above 16 MiB and with 8 or more writers, it is 50 ms or 60 syncs. That time is a fifth longer for a writer that lags the others, and shorter for one that leads. Below 400 ms it is up to 2.5 times as long for one that lags. |
| Minimum window | 3 stripes, or one less with 8 or more writers. A writer with more pending bytes than the mean of its set's writers gets proportionally more. |
| Batch: what a holder writes with one `pwritev` and one sync | Up to 100 ms of the disk. If syncs take over 4 ms, up to 24 times their duration, 500 ms and 64 MiB. |

A writer chooses the holders with the shortest expected wait: the backlog divided by the rate, or the age of the oldest unfinished
write if that is more. It adds a penalty in proportion to each disk's used space over its free space.

| Case | The writer |
|---|---|
| A disk is full | Writes a narrower stripe, but only if a new report shows the disk full 250 ms after any holder last filled or regained space, and no sweep is freeing it. |
| A disk has under 1/8 of both the mean and the median rate | Avoids it. It narrows stripes for that only until the other disks are fuller by 1/8 of their capacity, or 75% full. |
| Its own set is the bottleneck: in a flush of over 4 s a stripe has waited 150 ms for it, or one of its disks is half full | Uses another set for each stripe that it serves 60 ms sooner. That set's sampled disk must be under 35% load, or 80% if its node writes nothing, and its writers must have under half the pending bytes. |
| A set is over half full | Adds 20 ms to its cost for each further percent, so that the set keeps room for a rebuild. Above 65%, it compares further sets whatever their load. |
| The sets that it compares, at least four, are all saturated | Compares further sets, in an order of its own. The writers of one set together compare up to 48, in proportion to their pending bytes. |
| Its link is the bottleneck, and two thirds of the holders have under a quarter of its pending bytes | Sends the pages once to a **relay**: a holder that adds the parity and distributes the fragments. Loopback without a rate limit is no such link. A relay that takes 1 s, and 3 times as long as the others, is avoided for a minute. |
| One or two holders take 3 times as long as the rest, and 300 ms or two batches more | Rewrites the stripe under a new id. Without a relay, the 300 ms grow to twice the time that its link needs for its stripes in flight. With disks that are 75% full, it waits 8 times as long. |
| A holder sends no reply for 0.5 to 1 s, and then answers no ping within 2 s | Avoids it until it answers. |

### Reads

A sequential scan, also one of several that are interleaved, reads ahead by 8 MiB, in whole stripes, and by up to 64 MiB while reads take under 50 ms. A read reconstructs around a silent, missing or corrupt fragment.
It also does so around up to two holders that have finished none of this node's reads for 2 s.
It fails after 8 to 16 s if too many holders are silent. A read of a whole stripe takes the 8 fragments whose holders have the
fewest of this node's open reads, and decodes the rest.

A holder gives its disk 30 ms of reads, or two reads if that is more, and queues the others (`store/read_scheduler`):

| Reads | Share of a busy disk |
|---|---|
| Each node's whole fragments | An equal share |
| Each node's partial fragments, and the stripes for which another node's fault waits | Another equal share |
| All rebuilds, unless a detach needs them | 1/32 |
| Any read that has waited for 4 s | First |

From the stop point of a freeze until its end, a disk that has received a fragment in the last second serves no read and no
verification. The reader repeats its request every 500 ms.

### The cut cache

| Question | Rule (`control/cut_cache_policy`) |
|---|---|
| Size | The part of 7/8 of `memory` that no frame uses, and at most 2.25 times the owned pages |
| Eviction | By arenas of up to 32 MiB. The stripes of each group's last cut go last, and only a new cut displaces them. |
| Memory pressure | The kernel may take any full arena (`MADV_FREE`). Each read verifies a checksum for each block. |
| Preloading | If a restore resumes a job, each such node loads its pages at once, eight stripes at a time, if they fit in 3/4 of `memory`. |

### Damaged disks

| Damage | Found by | Then |
|---|---|---|
| A wiped disk, or a missing or damaged seal | The restore: the disk has a new id | A migration rebuilds its fragments |
| An old copy of the disk; a deleted or truncated file; a damaged index and header | The restore, which looks up every fragment of its cut, and the marks of each sweep | The holder rebuilds the fragment |
| Corrupt or unreadable pages | A read, `floe verify`, or the scrub | The holder rebuilds the fragment |
| A failed write or sync | The holder, which closes the segment and acknowledges nothing | The stripe is rewritten |
| A damaged batch header with no intact index | `floe verify`, or the scrub | The holder rebuilds the batch's fragments |
| No free inode, or a limit that `linux/disk/disk_quota` does not see | The holder, at a write | The disk counts as full for 3 s |
| A disk that fails three probes after an error or a change to read-only, or completes nothing for 8 s | Its node (`store/monitored_disk`) | It counts as lost. Until it works again, its fragments migrate as in a detach, and no sweep or publication waits for it |
| No free descriptor or kernel memory | The holder | Nothing: the operation is repeated |
| Another node's or cluster's disk | The node, at its start | It exits and names the disk's owner |

The scrub reads every fragment, starting 3 s after a restore. It uses at most a ninth of the disk's time, and reads one
fragment in 10 s during flushes and reads. Between passes it waits 200 times its reading time, and at least a minute.

The cluster record has each disk's state (`control/disk_state`): ok, failed or excluded, and the version since which it is *suspect*.
Any missing or corrupt fragment makes it suspect. The status, a cut's `redundancy` and a drop count a suspect or failed disk as lost.
The state ends when the map no longer refers to the disk, or when its node reports every such fragment repaired, swept or migrated.
A node that joins a generation with a suspect disk first needs a scrub, which yields only to a freeze, and a sweep's marks outside a migration.

### Reclaiming space

Dead stripes are freed by mark and sweep after each cut, and whenever the bytes written since the last sweep exceed half of the
writable space. Neither a sweep nor a compaction needs a cut or a step boundary. A sweep starts again if the placement map must
change, or if a migration step ends while a node is leaving.

A **mark** tells a holder that a fragment is in use. Marks for another set are sent through one of its holders.
A sweep removes the unmarked fragments of earlier epochs from the index, deletes
empty segments and compacts those that are half garbage, or one eighth once the disk is half full. Below that, it yields to reads for a minute. A migrated fragment
survives the next sweep. The old coding of a stripe is not marked once every holder of its new coding has its fragment,
so a re-coding frees space as it goes. One segment and one batch are reserved for compacting segments: 1/16 of a quota of up to 2 GiB, and at most 576 MiB.

Compaction (`leader/disks/compactor`, `coherence/writeback/page_relocator`) follows a sweep. The nodes report how many pages of each stripe their
owner tables and the retained manifests refer to. The *density* of a stripe is the space that copies of those pages would take at full
width, over the space that it takes.

| State of the disks | Stripes are rewritten below a density of |
|---|---|
| Half of all stored pages are dead | 0.5 |
| Writers have less than 1/8 of the disks left | 0.75 |
| A writer waits for space | 0.95, and segments with 1/64 of garbage |

A round copies the sparsest stripes, for about 1 s of the disks' time, into space that is promised neither to writers nor to a flush. No page
becomes dirty. The retained cuts get new manifests and roots in one commit, and the next sweep frees the old stripes. A checkpoint waits
for the round, and a freeze cancels it. So does a wait of 2 s for disk space. No round starts during an export or a verification.

### Flush time

`build/bin/store_benchmark` runs the store alone in virtual time, with incompressible pages, an 8 ms sync and no processor cost. The roofline is
`max(1.25 * dirty / (nodes * disk rate), hottest node's dirty bytes / link rate)`.

| Nodes | Disk, link (MB/s) | Dirty | Seconds | Over the roofline |
|---|---|---|---|---|
| 64 | 3, 25 | 336 MB on 4 nodes | 3.53 | 1.05 |
| 64 | 3, 25 | the same, all 4 in one set | 3.86 | 1.15 |
| 64 | 3, 25 | on 4 nodes, one disk falls to a tenth | 3.81 | 1.14 |
| 256 | 3, 25 | 1.2 GB on 1 node | 48.18 | 1.00 |
| 256 | 3, 25 | 1.2 GB on 4 nodes | 12.23 | 1.02 |
| 256 | 3, 25 | 1.2 GB on 16 nodes | 3.18 | 1.06 |
| 256 | 3, 25 | the same, all 16 in one set | 4.22 | 1.41 |
| 256 | 3, 25 | 1.2 GB on 64 nodes | 2.41 | 1.23 |
| 256 | 3, 25 | the same, in half of the sets | 2.68 | 1.37 |
| 256 | 3, 25 | 1.2 GB, Zipf | 8.43 | 1.08 |
| 256 | 3, 25 | 1.2 GB, even | 2.27 | 1.16 |
| 256 | 3, 25 | even, one disk falls to a tenth | 2.64 | 1.35 |
| 64 | 3, 25 | 3 GB, even | 21.53 | 1.10 |
| 1,000 | 3, 25 | 2.4 GB, even | 1.21 | 1.21 |
| 64 | 150, 125 | 1 GB on 1 node | 8.07 | 1.01 |
| 16 | 150, 125 | 3.75 GB, even | 2.45 | 1.25 |
| 64 | 150, 1250 | 3 GB on 1 node | 2.68 | 1.12 |
| 16 | 150, 1250 | 3.75 GB, even | 2.20 | 1.13 |
| 16 | 150, 340 | 12.5 GB, even | 7.07 | 1.09 |
| 16 | 135, 340 | the same, with a 40 ms sync | 8.66 | 1.20 |
| 4 | 150, 340 | 3 GB, even, whose 2+2 stripes double the bytes | 10.59 | 1.06 |

When every node writes, no link is idle enough to relay, so each carries its own parity.
