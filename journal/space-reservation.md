# Making what was admitted run and freeze

## Problem
Admission asked for three copies of all regions, but writers stop at 85% of 15/16 of a small disk, which is 2.39 copies. A job at 78%
of the admitted size that rewrote a random 30% in each step deadlocked, four runs of `false` retained four cuts, and a freeze could run
out of the space that it was promised. `tests/test_space_reservation.py` has these cases; on f58a96d, 8 of the 9 that ended within 10 minutes failed.

## Sparse cuts
A cut of randomly rewritten pages keeps every stripe in which it has one page. Compacting the live space frees none of those until the
next cut, and a job that waits for space never reaches the boundary for that cut.

| Option | Verdict |
|---|---|
| Keep the live space dense, so that each cut is | Rejected by calculation. After a step that rewrites 90%, a freeze holds 1.9 copies, and the next step needs 0.9 more. |
| Admit less | Rejected: no factor bounds a sparse cut. |
| **Compact the cuts too**, with new manifests and a new root under the same id | Chosen. The last cut and the live space then need at most 2 / 0.95 copies. It ends the rule that a manifest is never rewritten. |

Pages go from stripe to stripe, so compaction needs no credit and does not count as a write, which would forbid a drop. A page that is
loading keeps its old location. The leader selects the stripes from the sum of all nodes' references: after a detach each node sees a
small part of a dense stripe, and local choices would copy much and free nothing.

## Narrow stripes
The 450 ms case of `FreezeWhoseReservedSpaceIsGoneExpiresThePreviousCut` now runs with seven delays from 0 to 1,000 ms.

| Cumulative change | Delays that pass |
|---|---|
| A sweep shares the freeze's stop point, in place of restarting the freeze; holders enforce the reservation | 2 of 7 |
| A stripe narrows only around a holder whose fresh report shows it full, and a refusal no longer excludes the holder for 1 s | 6 of 7 |
| That report must follow the set's last change by 250 ms, and a writer counts its own fragments in flight | 7 of 7 |

The wrong guess was that the freeze lacked a sweep. The sweep had already left 830 free blocks on each of five disks for a flush of 667.
The writer still took two holders to be full, and wrote 1+2 stripes of 384 blocks a disk in place of 128. In the last failing case,
stripes that one holder refused also left their other fragments as garbage, which no sweep of the same epoch can free.

These follow from calculation, and were not measured by themselves: dirty credit is limited to what fits if each set loses two holders;
the penalty of a disk grows with used over free space; nearly full disks avoid no slow holder, and wait 8 times as long for a straggler.

## Unused shares
On 32 disks of 4 MiB, three writers stalled with the disks 70% full, and no sweep began. The credit exceeded the room, so each node got a
proportional share of the room, and the idle nodes held 44% of it. The credit is now at most the room, until that is under 1/32 of the disks.

## Restart cuts
A stall can be ended, and a deleted cut cannot be brought back. So a restart cut expires with the previous cut only if its job had
completed no step. Others expire only after writers have been blocked for 3 s with nothing else to free, and the last one never does:
the status names it instead.

## Details moved from docs/capacity.md

The manual keeps the rules. These are their edge cases and mechanisms, under the headings that they had there.

### Disk space

Nodes whose disks share a file system or a ZFS pool divide its free space equally. The space below a sparse loop device, and the enforced quotas of the account, its group and
a Btrfs subvolume count too. Btrfs returns freed space to its quota up to 30 s late. A thin LVM or virtual volume, or a subvolume under a parent qgroup's limit, reports space that it may lack, so
set `disk_size` on it. On thin LVM the status is `UNPROTECTED` until you do. Floe leaves 128 MiB of a file system free for each etcd member
that a power-on may start there, unless the file system has under 160 MiB for each. Of a quota it leaves up to 16 MiB for each. Only a cut whose space another program has taken uses
that room. With fewer than 64 free inodes, a file system counts as full.

| If the space is taken by | Writes | Freezes |
|---|---|---|
| Pinned cuts, the last restart cut or an export | Stall, and `floe_write` times out. `floe status` names what holds the space. | Complete |
| Another program on the same file system | Stall | Delete the cut before the last. If the dirty pages still do not fit, the status says `UNPROTECTED`. A freeze then uses the disks that have room, with less redundancy. If those do not suffice, it fails with `no disk space is left on node N`. |

In both cases the last cut and the pinned cuts are safe, and the cluster continues by itself once there is space. On a full file
system a controller frees a 2 MiB reserve for etcd. If that is taken too, the cluster has no leader until there is space again.

A disk with under half the capacity of the largest gets no fragments if it would block a rebuild, or leave the regions no room
after a join or a loss, and if the other disks suffice. If only one or two remain, the status says `UNPROTECTED` and names the node.
Add a node or enlarge that disk, and Floe uses it again by itself.

## The rules in full

| Rule | Enforced by |
|---|---|
| The stored and the dirty pages fill at most 85% of each disk. | Each writer, before a page becomes writable |
| The dirty pages fit in 90%, even in the narrower stripes that are left if each set loses two holders. | The dirty limits |
| The space of the dirty pages and the manifests, plus an eighth, stays free. | Each holder. While no cut is being flushed, it refuses writeback, compaction and migration that would take this space. |
| A migration leaves the bytes that the disk would take of the dirty pages and of all credit, if its set lost two holders. Meanwhile the credit gets the room less the stored bytes, and at least half of it. | Each holder |
| The jobs' output is limited, because the manifests include it. | Each job's home |
