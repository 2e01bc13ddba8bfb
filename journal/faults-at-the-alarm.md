# Faults that coincide with an alarm

**Problem.** Drops were forbidden during an alarm, so one idle machine that died with the mains meant no freeze in 240 s. The
simulator required a freeze to complete only in a cluster with no fault, so no seed showed it.

**Result.** `bench/outage.py --nodes 24 --dirty 100 --runs 1 --link-seconds 5`, on one saturated machine, with the control plane
compiled without optimization. Each row is one run and one mechanism.

| Fault | Seconds | Redundancy |
|---|---|---|
| None | 2.10 | 2 |
| A dead node | 6.76 | 1 |
| A dead leader | 9.26 | 1 |
| A hung leader and a hung node, in different holder sets | 9.32 | 1 |
| The leader's eighth of the nodes | 9.21 | 0 |
| 30 paused laptops, some with read copies | 2.76 | 2 |
| A laptop that wrote 2 s earlier | 2.35 | 2 |
| A hung disk | 4.66 | 2 |
| 5 s of packet loss, ending at the alarm | 2.46 | 2 |
| A broken path | 2.12 | 2 |
| Three reboots | 2.11 | 2 |

## The drop

The existing drop is reused: it preempts the attempt, which starts again without the node. Pages that were flushed meanwhile stay
clean. A cut that names the base cut's extents for a dead node's pages would need no lease, but a job that waits for that node could
then reach no boundary, so it was not built.

- With no task anywhere, writes stop after 250 ms, and the flush hides behind the lease. With a job they cannot, so the lease and the
  last flush add up.
- A new leader used to inherit an alarm with writes stopped, which would cut every job mid-step. `kAlarmInherited` keeps them running.
- In a cluster of three, the new leader could not serve the alarm before the drop, nor drop early before it had served the alarm.
  It now remembers an alarm that it has refused.
- After a failure of the whole network, the last nodes to reconnect look dead. The short timeout therefore applies only once a
  majority of the controllers has been reachable for a lease time.
- A second node that fell silent during the drop still held it for the node timeout. No drawn fault was staggered, so a run on real
  processes found it. `StaggeredLossTest` covers it.
- The lease's margin of 10% was too small for a holder that is 10% slow, which needs 11.1%. It is now 11/9, for a leader that is
  also 10% fast. That costs 0.7 s.

## Reboots

A drop marked the disk as lost, so three intact disks were one too many. Detaching a node without marking its disk would leave a
holder that is no member if it never joined again. So the new process is admitted inside the drop. It is no home until a later
reassignment: otherwise a repeated drop could give one job two homes. An old copy of a disk has the same id, and is told apart by the
base cut in its seal. A copy that is newer than that cut passes, and the sweep that follows finds what it lacks.

## A hung disk

Publications were the known cause. After that fix the scripted tests passed, but one random seed still missed a 60 s deadline in the
flush. A holder whose disk hangs answers pings, and each answer ended the writers' suspicion. It is now excluded for as long as its
oldest write has waited.

## Laptops

| Receiver of an idle page | Verdict |
|---|---|
| Its home | Marks every home as changed, after which no mains node could be dropped. |
| The store, by writeback | Only the laptop would know the location. |
| One mains node, preferably one that is already marked | Chosen. |

Owning nothing is not enough to withdraw the mark: a grant may still be in the laptop's send queue. It flushes its links first.
The first version of the simulator's check blamed three seeds in which the victim had just received a laptop's pages.

## A job's home

| Option | Verdict |
|---|---|
| Make a task host the home | Needs a map from names to homes in the record, and a stop point whenever tasks move. |
| Two replicas on the next homes of the hash | Two more nodes whose silence stalls the job. |
| One replica on a task host | Chosen: the job cannot survive that node anyway. |

The change mark moves from the home to the backup, so losing both is still noticed. A step that prints costs one more round trip,
unless the home runs tasks. That was not timed.

## Names and paths

Forwarding messages through a third node would need its own ordering and deduplication. A link's stream already resumes on any new
connection, so the relay forwards TCP bytes instead.

etcd resolves its peers' names at every reconnect. A CONNECT proxy for it was written, because the nodes' certificates are valid
only for their names. It was deleted before it ran, once each ensemble issued its own certificates and could be given addresses.

## Open

- A node that misses the last cut's seal, because it died or its disk hung, looks like an old disk. If it starts while all the others
  run with unmounted disks, the formation begins from its record. The simulator counts it as an old disk.
- The simulated network has no relay. Only the test on real processes covers that code.
- If a majority of the controllers reboots, the formation marks every node as changed, so the freeze fails although no write was lost.
  The simulator does not draw that fault.
- A node that has just adopted a job as its home counts as changed, even once a task host has the replica.

## Details moved from docs/outages.md

The manual keeps the rules. These are their edge cases and mechanisms, under the headings that they had there.

### Racks

The five controllers are spread as evenly as possible over the [racks](../docs/installation.md#the-host-file), and only a largest rack gets
three. Among the mains nodes without a `rack`, any consecutive ids count as a rack, up to an eighth of the cluster. They have at most two
controllers, and at most two fragments of a stripe. To keep that after a join or a detach, Floe may have to move most fragments. It starts once no
disk of that set could become more than 90% full, which can need disks that are only a third full. The cut before the last expires to make that room. The status is `UNPROTECTED` until it has finished.

### Host names and broken links

A node resolves each member's name when it learns of it, and a UPS server's name at its first query. It uses that address until a
lookup in the background returns another. etcd uses the addresses that the leader resolved, so a name must resolve to the same
address on every other machine.

If a node cannot connect to another for 2 s, it also connects through a third, and logs `is reachable only through`. The relay
authenticates the sender and forwards the TCP stream, so TLS stays end to end. A node tries up to five relays, 0.5 s apart, before it backs off.
The third follows the leader's own paths to both nodes, so one working link keeps a node in the cluster.
The direct connection is retried every 10 s.
A node that the leader cannot reach, but another node can, is neither lost nor dropped for 9 s, whatever its lease and `node_timeout`.
A path that drops only large packets, as with unequal MTUs, counts as broken: a handshake sends 9 KiB in each direction.

### Faults during an outage

- A disk hangs, in a cluster of four or more nodes: Writes to the other disks.: 2 to 6 s
- A disk fails or hangs, in a cluster of two or three nodes: Saves the cut on the other disks, with less redundancy.: 1 s, or 9 s for a hang. For the only controller's disk, see the next row.
