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
reader may have a copy that the new owner would never invalidate. Leaving a reader out, as a cut does, is not enough: it
would return with the old homes, and its requests would create directory entries on nodes that no longer have those
shards. A silent reader is instead dropped as soon as its lease has ended, by the code that otherwise waits for the node
timeout. A detach beside a suspended laptop took 6.6 s, where the timeout is 30 s.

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

## 30 of 256 nodes: the sweep, not the detach

The logs of a 7.61 s run (2.24x) showed 28 nodes out after 4.6 s, and a stop of 1.8 s for the last two. The end of the
migration had requested a sweep. After a reassignment every node owns pages in stripes of most sets, so marking opened
links between most pairs of nodes, and the TLS handshakes took all 32 cores for 3 s. Marks for another set now go through
one of its holders, and the sweep waits until no node is leaving. With both, and with the migration by set below, the
same case took 4.59 s (1.42x) at a load average of 114, and the longest stall fell from 1,464 to 194 ms. The changes were
not measured separately.

## Least time first

One migration of the whole map ended only with its slowest set and its slowest leaving node. Each set now migrates by
itself, which does nothing for clusters of one set. Three ways to let one node go first were considered:

| Option | Outcome |
|---|---|
| An intermediate layout that lacks only the urgent node | Rejected: it puts fragments on the other leaving nodes. |
| Migrate every stripe that the urgent node has | Rejected: in a set of 16, that includes 60% of the slow node's fragments. |
| Move only its fragments, and record that the earlier layouts have them where the target does | Chosen. It copies nothing twice, and readers, marks and `floe verify` still see a list of whole placements. |

The first version still waited for the slow node, for two reasons that a simulated run showed. The interrupted migration's
target was now a source, and its copies, which had not arrived, were moved too; they are now skipped unless their holder
lists them. And the slow node's list of stripes queued behind its fragments, so lists use the control lane. A holder then
left in 0.83 s beside one whose link carried 20 kB/s.

Flushes pause only for a deadline that is at risk, since a node whose link is its limit cannot use all the disks.

## The rebuild

The 39 s on separate machines match the 53 to 80 abandoned stripes that each node examined: for each, the last pass of
the read asked the destroyed holders and waited 2.5 s, on 4 workers. Nodes that have left are no longer called, and the
test for an abandoned stripe asks the indexes and reads no disk. In the simulator 200 such stripes at a 2 ms round trip
take under 1 s. On 16 local nodes with 30 MB/s disks, a 390 MB cut was rebuilt in 4.2 s while `floe verify` ran. The
separate machines were not measured again.

Raising the workers from 4 to 8 broke a freeze during a re-coding (7.4 s and failed, against 4.3 to 5.0 s): a flush leaves
each holder idle at times, and the waiting workers took those gaps. They now wait until none was seen for 0.5 s (4.5 to 5.0 s).

## Reading back

The wiped nodes are the hot readers, so their rebuild, at 8 fragments for one, shared their links; it now yields to reads.
A read of a stripe with a lost fragment fetched the other fragments twice; it now decodes from those it has, and read-ahead
takes whole stripes. Scattered pages were read one run at a time, although they are adjacent in their stripes.

A grant ends where the owner changes, so a scan of a sparse region took a round trip for each run. Grants of several runs
would need a home and several owners to answer one request. Prefetching in requests of 4 pages needs no protocol change.
In the simulator, at a 2 ms round trip, 32 MiB with a third of the pages written read back in 0.36 s on their owner and
1.03 s on another node. With no stream, and so with no prefetch or read-ahead, they took 12.3 and 20.1 s.

## A dropped node that a detach has named

A drop erased the member's process id, which let that process join again. A silent node was thus reported `detached` and
came back when it woke. Two checks before the report covered only a node that had already answered.

The record now keeps the id if the node was leaving, exactly as after any other detach. A second field holds the last
process of any dropped node, so that a detach can also name a node that was dropped, or left out of a restore, before the
request. One test remains, at the time of the reply: the member is detached and has a process id.

Keeping a restarted process out as well was rejected: `floe up --node` for a node that died while leaving would then wait
for ever. That node joins, and its detach is reported as failed. A laptop that suspends during its own detach must still
return, so it forgets why it left only once the leader's record shows it as active.

## 30 of 1,000 nodes: the record

This took 38.9 and 40.7 s for a roofline of 2.2 s, and the leader lost contact with 768 nodes. The record is about 100 kB, and a
broadcast sends 63 copies from the leader: 0.25 s at 25 MB/s, where a relay was given 0.3 s in all. A late relay is bypassed,
which adds 32 copies. The same sum at 100 Mbit/s explains why 1,000 simulated nodes never started.

| Option | Verdict |
|---|---|
| Omit the members if none has changed | Existed for publications only, and most versions of a detach change a member. |
| Deltas between numbered versions | A new leader, or a node that skipped versions, cannot know that its base is the receiver's. |
| Deltas with a checksum of the result | Chosen. Every node notes when each member last changed, so any node can serve any base. |
| Fetching through a tree, or on the bulk lane | Rejected on paper: it opens more links, and a dead parent stalls its subtree. |
| Relay timeouts that grow with the request | Chosen, for the first record of a generation, in which every member changes. |

A reassignment changes the `change_epoch` of every home, so those travel as one array. Runs, on a machine that others shared:

| Change | 30 of 1,000 | 30 of 256 |
|---|---|---|
| Before | 38.9, 40.7 s | 4.16, 4.18, 5.96 s |
| Deltas and relay timeouts, not measured apart | 9.70 s; 7.26 s with background builds paused | 4.09, 4.19 s |
| A handover right after the ensemble forms, and no sweep by the successor during the detach | 5.36 s | Not run |
| The same, with that day's other changes to the store | 6.20, 6.33, 10.7 s | 4.28 to 4.92 s |

The old and the new runs were not alternated: one attempt with the old code had no result after 110 s, start-up included.
1,000 simulated nodes now start on 100 Mbit/s links with no election.

## 30 of 1,000 nodes in simulated time

The workload is that of `bench/detach.py --controllers --leaving 30 --dirty 1500 --stored 256`, with links of 25 MB/s, disks of 3 MB/s and no staying clients.
Computation takes no time there. At f4d6f811, 30 of 1,000 took 1.41 rooflines, 30 of 500 took 1.19, and 30 of 256 took 1.57. So the ratio of real processes on one machine is mostly not the protocol's
waiting. It is probably the processor time of 1,000 nodes on 32 cores.

**The replacement of the roots.** Each node that drains publishes a root. From eight roots on, the next view change replaced them by one, for which the leader called every unmarked node:
985 closed their write gates, fetched the record from the leader and stored their manifests. That took 0.5 s of the leader's link, and 3,000 calls outside the tree. While a mains node is leaving, it is now
left to the sweep that follows the migration, up to 48 roots. A drop in that time reads more roots.

| 30 of 1,000 | Before | After |
|---|---|---|
| Simulated, one seed; the builds also differ by 25 minutes of other changes | 3.59 s, 1.45 rooflines | 3.15 s, 1.28 |
| `bench/detach.py` on 32 cores that ran nothing else, alternately | 19.6, 18.8, 20.7 s | 19.8, 17.5, 22.1 s |

So real processes gain nothing measurable, and take **8.4 to 10.5 rooflines**, where f58a96d took 2.9 to 4.9 on another machine. The load average was 165 to 740, and a staying client stalled for up to 4.8 s.
Whether that is a regression or the machine is not known: f58a96d was not run beside it, and no profile was taken. The simulator has no staying clients, TLS or etcd, so those are where to look.

**The tail at 256 nodes.** The disks' limit is 3.1 s and the links' 2.4 s. The median flush ends after 3.7 s and the last after 4.7. A leaving writer is in no holder set, so the other writers do not see it as a competitor,
and nothing makes them finish together. One with 21 MB left when the disks fall idle needs 0.85 s of its link. Giving such writers their overflow sets as evenly as the members get theirs
gained nothing: 1.45 to 1.62 rooflines against 1.48 to 1.53, with three seeds each.

## A detach after a power-on without two nodes

Local nodes ran floe-ocean with a hundredth of the bytes and rates of the 2 TB run (2 GB in all), through an alarm, a power-on without two nodes, an alarm in the reload and a detach. Each row is one run on a busy machine.

| Nodes; leaving | The detach began | Time, s | The leaving disk's bytes at its rate, s |
|---|---|---|---|
| 110; 10, with the leader | After the rebuild | 17.8 | 12 |
| 33; 3 | During the rebuild | 51.5 | 45, or 15 without the cut that expired meanwhile |
| 33; 3 | During the reload, so it waited 26 s for the first step | 58.0 | 33 |
| 33; 3, simulated and without a job | During the rebuild | 21.2 | 19.9 |

The sequence also passes with 330 simulated nodes and 890 tasks. If the hosts that stay have fewer cores than the job has tasks, some get a fourth task. Four tasks of the 2 TB job
exceed the 7/8 of the default `memory` that may be dirty, so in the scaled run those hosts paged for good, and their writeback nearly stopped the rebuild.

## Open

- 30 of 1,000 nodes take 2.9x the roofline or more, on one machine, and lately 8.4x or more. In an earlier profile the cores had no idle time for the first 1.5 s, and
  no function had 3% of the samples. The first etcd ensemble and the handover take about 3 s there, and the leader's own flush ends
  last, in one run by 1.9 s, for a reason that was not found. Separate machines were not measured.
- At 256 nodes the last flushes can end 0.8 s after the rest. In the one run that was examined, both late nodes were of one holder set.
- The predicted time at 1,000 nodes was 14 to 32 s, far above the real one.
- Every node renews its lease over its own link to the leader. That is the leader's 28 MiB at 1,000 nodes, and 1,000 handshakes
  for its successor. Renewals would have to pass through the relays, and the marks of a sweep too.
- A silent home delays every detach, even that of a battery node none of whose pages it knows.
- After a detach each 2 MiB chunk has another owner, whose read-ahead ends with the chunk. On 256 separate machines, one
  reader got 14 to 23 MB/s from such pages.
- With 256 nearly full disks, 30 hot writers filled some holder sets completely and left others half empty. A single full
  holder then refuses a detach that the total space would admit, and the credit, which counts the median disk's free
  space, becomes very small. Admission by holder set, and writers that spread further, would help.

## Details moved from docs/detach.md

The manual keeps the rules. These are their edge cases and mechanisms, under the headings that they had there.

### With other operations

| During a detach | Result |
|---|---|
| Another detach | Both proceed. The one with the earlier deadline has priority. |
| A rebuild of lost disks | The detach has priority. |
| Exports and snapshots | Each node serves one of their reads at a time. |
| A freeze | The freeze has priority. A detach can also start and finish while frozen, unless the freeze stopped the node's tasks in mid-step or a node has restarted since. |
| A checkpoint | The reassignment waits for it. For a battery node, or near the detach's deadline, the checkpoint is restarted afterwards instead. |
| A battery node that owns no page is silent | It may have read copies, so the reassignment waits until it answers or its [lease](../docs/guarantees.md#leases) ends. It is then dropped. |
| Any other node is silent | Only the fragments of other holder sets move until it answers or is dropped, since it is the home of some pages. Once the detach has less than `node_timeout` left, that drop needs only the end of its lease. |
| The leaving node is silent, or was dropped earlier | If it can be [dropped](../docs/guarantees.md#dropping-a-node), it is `detached` once its fragments are rebuilt, and stays so if it returns. |
| The leader changes, or a node fails during the reassignment | The detach continues, without that node if it can be [dropped](../docs/guarantees.md#dropping-a-node). Page faults wait until then. |

### SIGTERM

SIGTERM to a node or its process group does not reach its tasks, but the end of a login session signals every process.
A task's process that has loaded libfloe, and has no handler of its own, ignores SIGTERM and SIGHUP if its node got SIGTERM too. A resumed or
`--restartable` task that the signal ends before `floe_run_task` is started again. If the signal ends a filter, as in `model | tee log`, the
task's further output goes to `floe logs` unfiltered, after a notice. etcd does not ignore SIGTERM: if the
signal reaches the etcd members of most controllers, the freeze waits about 10 s for new ones.

| Situation | Before it exits |
|---|---|
| At most half of the mains nodes are exiting, and three others answer | It detaches, once no other node has got the signal for 0.3 s. So does a battery node, if two mains nodes remain. |
| More than half are exiting, or a freeze is running | The cluster freezes, and the next power-on continues from that cut. |
| Fewer than three mains nodes would remain | The cluster freezes until the node has restarted, since a detach would lower the redundancy of the cuts or move them to laptops. |
| The detach is refused, or takes half of the deadline | The cluster freezes. To continue, start the node again and run `floe thaw`. |
| The cluster is frozen or restoring | Nothing |

### Adding nodes

A new node takes a share of the directory, of new stripes, and of the tasks of jobs that were started without `--on`. A battery node
takes a share of the first two only beside fewer than three mains nodes, and of the tasks only if there is none. Data that was stored by only one or two nodes is rewritten
with more parity.

## Concurrent detaches and the flush

Of concurrent detaches, the one with the earliest deadline is admitted and evacuated first. Deadlines within 1 s count as equal.
If sharing the disks would take over half of its remaining time, the other leaving nodes' flushes pause.

A leaving node's flush first waits for its tasks' pages to leave, for at most a third of the time to the deadline.
