# Detach and join

## The problem

A node must leave with nothing depending on it, within 1.5x of the time that the hardware needs, while the nodes that
stay stall for under 100 ms. The first implementation had the right outline (loops that compare the cluster record with
what it should be), but it had never run. The changes below came from reading it against those targets, and it was not
measured before them, so only the changes with two figures have a measured gain of their own.

## Roofline

A leaving node i has D_i dirty bytes and F_i bytes of fragments. With link rate L, disk rate R, H holders that stay and
write amplification A (1.25 for 8+2), the least time is

    max( max_i (D_i + F_i) / L,   max_i F_i / R,   (A * sum D + sum F) / (H * R) )

and the fewest bytes are `sum D + sum F` sent by the leaving nodes and `A * sum D + sum F` stored. Rebuilding a fragment
from parity would avoid the second term, but reads eight times as much, so it is not counted. A change of the
controllers adds the start of an etcd ensemble (0.4 to 0.8 s here), which overlaps the copying.

## Decisions

**Close first, flush once.** The design flushed in the background and closed the node for the remainder. A client that
keeps writing then has its pages written twice, and the only gain is for plain clients that are about to be
disconnected. A node is now closed to writes as soon as its tasks are gone. Each node has its own stage, so a job with
a long step delays only the nodes that it uses.

**One version marks the nodes and changes the map.** With two versions, the flush began under the old map, put fragments
on leaving disks, and those had to be moved again.

**No etcd write and no write protection inside the stop.** The stop used to contain two etcd writes and a broadcast of
the record, and it write-protected every page, so every writer then faulted again. Reassignment is idempotent even after
the cluster has resumed, as long as the departing nodes stay fully stopped. So the intent is written before the stop and
the result after the resume. A writable page has no readers and does not move, so it stays writable. Opening the links
to the new homes, and freeing the departing node's frames, also come before the stop. What remains is three broadcasts
(stop, reassign, check): 5 to 46 ms on 16 to 20 nodes at a load average above 100.

**The stop still needs every node.** A silent home may have directory entries that name the departing node, and a silent
reader may have a copy that the new owner would never invalidate. Only task moves and drains go on without it.

**Admission keeps two copies of the written pages.** Checking only that today's bytes fit admits a detach after which a
job can never rewrite its pages, since the last cut keeps the old ones. The three copies that region creation reserves
would refuse every detach from a cluster whose regions are at that limit. Re-coding to a narrower stripe needs the old
and the new fragments at once, which is usually the binding term below 10 nodes.

**Dirty pages shrink before the disks do.** Going from 12 disks to 4 makes a flush 4.8 times slower (3 times fewer
disks, and 2+2 in place of 8+2). Marking the nodes first would either break the freeze deadline or put pages on leaving
disks, so the credit is lowered while they are still active.

**A checkpoint is restarted, not overlapped.** A checkpoint holds the stop permit through its flush. Overlapping would
need the departing node's capture to outlive the node. Restarting loses little, since flushed pages stay clean. It is
limited to battery nodes and near deadlines, so that a rolling replacement cannot starve checkpoints.

**A detach's migration yields only to cuts.** It used to idle eight times as long as it worked whenever any flush was
active, which includes the detach's own drain, so the two ran one after the other. With 4 of 32 nodes leaving, this took
the time from 5.66 and 6.09 s to 4.80-4.93 s (roofline 4.13 s); with all controllers of 24 nodes, from 5.40 s to
4.02-4.04 s (roofline 3.26 s). The old and the new runs were not alternated.

**SIGTERM goes through the leader.** A node cannot tell alone whether the cluster is going down. The leader waits for
0.3 s of quiet and freezes if more than half of the nodes are exiting. A failed detach also freezes: a checkpoint would
lose the writes between it and the exit. A signal to the process group reaches the tasks too. Ignoring or blocking it at
exec would be inherited by their children, so libfloe installs a handler that looks for the node's exit marker.

## Found by running it

Replacing all 16 nodes took 1 s for each of the first five joins, then 10 s and 12 s. A new node probed its seeds from
the lowest id in growing batches, and each batch of departed nodes cost a timeout. It now also asks four nodes spread
over the list when the first is silent, and takes the first referral.
All 16 joins then took about 1 s each.

## Open

- At 256 processes on 32 loaded cores, 30 nodes left in 2.28x the roofline, and one write stalled for 1.7 s. The stops
  of another 256-node run took 62 to 92 ms. Neither figure has been profiled.
- Holders share one migration, and a successor to the leader may itself be in the next wave. Three overlapping waves
  therefore ended about 1.5 s apart.
- With 256 nearly full disks, 30 hot writers filled some holder sets completely and left others half empty. A single full
  holder then refuses a detach that the total space would admit, and the credit, which counts the median disk's free
  space, becomes very small. Admission by holder set, and writers that spread further, would help.
