# One line of ensembles

**Problem.** Six of ten open simulator failures lost data in clusters of two or three nodes. They had three causes, all in how a
new ensemble takes over from an old one (control-plane.md).

| Seeds (88323dd) | What happened |
|---|---|
| 222873, 416406, 419587 | Two formations finished, each on an ensemble of one member. The superseded leader raised its term above the promises that it saw, and won with an older record. |
| 252820, 413166 | An old disk named its node as the only attached member, so the power-on asked nobody and restored an old cut. |
| 400482 | A region's creation was acknowledged after the commit in etcd. The ensemble was lost, the generation went on, and the region was gone. |

**Prior work.** Paxos's second phase, and the rule of Vertical Paxos that a configuration is active only once its predecessor's
quorum knows of it. The formation had only the first phase.

## What was changed

Each rule was removed in turn, and its test in `sim/formation_test.cc` failed.

| Rule | Why |
|---|---|
| Three voters seal a formation's record before the ensemble gets it. | A later formation preempts it or learns of it. All voters would do too, but would send the whole record to 1,000 nodes once more. |
| A leader never raises its term above a promise. It stops its member and resigns. | It cannot know whether that formation finished. This costs about 10 s of stall, only after two formations have raced. |
| A replacement ensemble gets the record only once a majority of the old controllers has sealed it. | Found by reading: a leader that was cut off as it became the sole controller granted leases while the others formed an ensemble. |
| A majority of the controllers adopts a commit before the leader does. | The region, but also a thaw, a reassignment and a drop could be lost with the ensemble. |
| A power-on asks the seeds that are no members, and waits for them if there are at most two members. | Every member's disk can be an old copy only then. |
| A node whose disk was replaced does not count towards a majority. | It has forgotten its promises. |
| A node does not join a leader of an earlier formation than its own record's. | Joining would overwrite the only copy of the newer cuts. |

A formation that excludes members by `--without` skips 256 rounds, so that those members' records are the older ones if they return.

## Options that were not taken

- **Resign if the first record cannot be sealed.** It made two seeds pass, but only by shifting their schedules.
- **Joint consensus for a replacement**, with the next controllers in the record. It keeps elections possible throughout, but needs
  a second commit and a rule to withdraw the plan. With the chosen order, a leader that dies between the two writes costs a formation.
- **Sync every commit on the controllers' disks.** A controller that loses its memory also ends the generation, so adoption in
  memory is enough, and a saturated disk stays out of stop points.
- **Replicate every commit.** The epoch of a stop point, the id of a preparing cut and the records of first writes are on the
  path of a freeze or of a write, and a formation already allows for their loss.
- **Ask the leader for every region that is opened.** A new leader of three nodes does not serve while one is silent, so a
  degraded cluster could open nothing. Only a controller asks, and only until the record changes again.

The other four failures were the simulator's. Two took a node that was still joining for a detached one, and silenced it without
telling the oracle. Two counted a machine as halted that an earlier outage had started again.

## The next 368,000 seeds
Most were of two to five nodes, and a fifth drew only long faults, joins and detaches. Eleven failed. Each has a test in
`sim/formation_test.cc` or `sim/departure_test.cc` that fails without its fix.

| Failure | Fix |
|---|---|
| One old and two empty disks agreed on the first record of a cluster that had grown. | The wait for other seeds depends on the intact disks, not on the members. |
| An old disk waited for good for members that had left, and never asked the one that had replaced them. | The other seeds are asked before the quorum is judged. |
| A deposed leader answered `completed` from a freeze that its successor had thawed. | It confirms its term first. |
| A leader inherited the drop of its own node, and used its store after freeing it. | It commits the drop and resigns. |
| A node with a task that no heartbeat had reported was dropped as a reader, and the job hung. | The homes name the hosts, and place nothing on a suspected node. |
| A migration from two copies to one trusted the copy that stayed, which was corrupt. A detach could lose a page this way. | A fragment is verified when its stripe loses a parity. |
| A restore failed for good, although a dropped node with the intact copy was waiting to join. | The restore attaches it again. |
| A node began to exit during a restore, which ended 100 ms before the process did. Writes of that time were lost. | It checks again. |

## And the next 454,400
The 102,400 with the default mix passed. Ten of those with two to five nodes and a narrow mix failed, one of them because the
simulator started a node that its operator had removed. The others have tests that fail without their fixes.

| Failure | Fix |
|---|---|
| A node that had been cut off formed an ensemble the moment that it heard one other, both with old disks. | The node timeout counts from when a majority answers. |
| A sole controller thawed, took writes and lost its disk. The other node still saw the freeze, and restored it as a thaw. | The first plain write after such a thaw is sealed. |
| A checkpoint request was answered from a freeze that was committed but not sealed. | It waits for the seals. |
| A leader without memory reported `restoring` for good while another node held the freeze. | It reports `frozen`, and a thaw restores. |
| A new leader repeated a reassignment while a job was still in transit, and detached its old home. The job was lost. | A repeated hand-over waits for the first. |
| The reply to a node that a failed restore had left out was discarded, and its command waited for good. | Its queue is kept until the restore commits. Ending the call after a long silence was tried first, and missed a short one. |

## A review, and another 454,400 seeds
A model that had not written these changes read them, and found three defects. Seven seeds failed, two of them with the default mix.

| Found by | Failure | Fix |
|---|---|---|
| Review | A leader whose own disk failed during a replacement left the cluster with neither ensemble, and then kept the precedence to form one. | Any majority of the old controllers seals it, and is tried first. A node that cannot promise does not coordinate. |
| Review | A formation from old disks has the highest term, so nodes with later cuts adopted its record. | A seal keeps the last published version, and a formation that began at or below it is refused. |
| Review | The wait for other seeds could be over before the last member had started. | It counts from the same instant as the wait for silent members. |
| Seed | A sole controller dropped its peer while its own old disk awaited repair. | Heartbeats report known damage, which prevents the drop. |
| Seed | A rebalance placed a task on a node whose drop had begun, and the job hung. There is no scripted test of this. | The homes exclude those nodes for the rest of the stop. |
| Seed | A dropped node woke after every node that it knew had left. | The leader sends dropped nodes the record once in each node timeout. |

Four were the simulator's: twice it replaced a disk that had the only copy because the map did not yet know of an earlier
replacement, once it counted a cluster as recovered during a drop, and once a clock's rate changed between a request and the start
of its oracle's timer. Recovery now also checks that the map's redundancy is what its holders allow, since the injector relies on it.

Not changed: if two of three controllers thaw, take writes and lose their power before they seal the thaw, while the third is cut
off, the third still reports the freeze. The writes are lost as in any power cut, and their clients died with them.

The next 454,400 had four failures, none with the default mix. Two came from the first fix of the oracle's timer, which now starts
as the request arrives. In one, a sole controller died with the only record of a reassignment that had begun, and its successor
resumed two owners of a page: a formation that may lack commits now keeps the space stopped. In the other, a leader without memory
never noticed that the last node with memory had restarted too.

Then three of 454,400 failed, again none with the default mix: the discarded reply once more; a power-on that discarded the writes of a
node which had answered just after the decision, and which now stops instead; and a leader on a battery node that handed over during
a freeze, so that its successor could not tell the last machines that they were safe. That hand-over now waits for the thaw, and has
no scripted test.

Then two of 454,400, with none among the 102,400 of the default mix. A drop repeated for good because the cut's root needed the disk of
the restarted node; after the node timeout that now allows a rollback or a restore, and it has no scripted test. The other was the oracle's:
it counted the lease of a node that had handed over its pages as surviving memory.

On the code after that, one of 102,400 with the default mix failed (14025482): the operator's restore began 0.5 ms before a node said that
it was safe to halt, and the new generation took writes while the machine halted. The oracle excuses a thaw at that moment, but not a
restore. Neither it nor the node has been changed.

## Creating a cluster once

**Problem.** Outside checks of f58a96d lost whole runs on real processes. "No seed has a record" meant "create the cluster", and an
empty, an unmounted and an unreadable disk all looked like no record. The empty cluster then admitted the real disks and swept them.
The simulator missed it because its operator rewrote the seeds at each start.

**Prior work.** CockroachDB's `init`, Kafka's `storage format` and etcd's `--initial-cluster-state` make creation an explicit act.
PostgreSQL's system identifier and timeline history are the model for the lineage id and the ancestry.

| Question | Choice | Rejected, and why |
|---|---|---|
| When is the token consumed? | After a record with a generation is sealed. | At the first seal: that record has no disk ids, so one old copy of it and empty disks would make a quorum. Before the seal: a power cut would leave neither token nor record. For the same reason a node names its lineage to peers only once it is sealed. |
| Whose tokens? | Every founder's. | The coordinator's alone: one reinstalled machine and unmounted disks elsewhere would create a cluster. |
| Which of two lineages stops? | The one without cuts, else the later one. | Counters: unrelated. Disk ids of the founders: symmetric. The wall clock alone: a reinstalled machine with a wrong clock would stop the real cluster. |
| What happens to its disk? | Reset if it has no cut and no fragment. Otherwise the node exits. | Ignoring foreign segments and joining: the space would be lost silently, and the user might not learn that work went into the wrong cluster. |
| Where is the lineage of fragments? | In the name of an empty file. | In the seal only: a damaged seal would give them to any leader. In each segment: a new store format. |
| The lineage of an upgraded cluster | 0, for good. It has no tokens, so no second one arises. | Drawing an id at the upgrade: a laptop that missed it would look foreign. |
| An unreadable seal | `EACCES` stops the node. Other errors count like silence. | Exiting on every error: two disks with I/O errors would fail `floe up`, which has to survive them. |
| Three emptied disks, and cuts | The formation proceeds and the restore fails by name. | Waiting: the operator would not learn which older cut is whole. |

These were reasoned, not measured. Found on the way:

- `is_fork` compared the last formation's first version only, so a fork passed after its second power-on.
- The published version was sealed only with the next record. None follows a freeze, so the last cut was the unprotected one.
- A segment that could not be read at start-up counted as empty, and the next sweep deleted it.
- With disks mounted 2 s apart, the first restore failed for lack of the others, and nothing retried it (3 of 3 runs). The first
  test hid that with a final power cycle. The leader now retries when a node restarts.
- A founder with an old disk blocked the power-on just as a wiped one did. A node that probes it with a newer record is now a seed.

**Limits.** Two histories that f58a96d had already made of one cluster are both lineage 0, and only their last formations can be
compared. A fork more than 64 formations old is not recognized. Probes, heartbeats and records carry the lineage. At first page
and store messages did not, so two running lineages with the same generation number could exchange them. The router now stamps and
checks each one as it arrives.

**Unmounted disks.** With more than two disks unmounted, a small cut could still restore. Later cuts then went beneath the mount
points, and mounting hid them; two seeds failed so. No protocol can tell an unmounted disk from a replaced one, but the machine can:
the node records its disk's mount point outside the disk, and exits while that is absent. The simulator has no mount table, so there
a late mount counts as a lost disk, and a test on real mounts covers the check.

## Edge cases

These rules complete `docs/internals/control-plane.md`.

### Without a rack

From 24 nodes on, if half are on the mains, a formation that continues a running generation may do without a rack: an eighth of the
nodes. It needs a majority of the controllers with their seals. More mains nodes than that seal every publication and every
formation's record (`control/quorum`). It may judge by an earlier record with more nodes, so for those seals the detached members count too,
unless a majority of the controllers has sealed the publication.

### Old disks and copied nodes

A node acknowledges a seal only once `members.json`, which is outside the data disk, names that version too (`control/seed_list`).
So the file answers for an empty or old disk, and a formation waits while the silent, empty and old disks can hold every seal of a
later record. The file also names the last cut or change of members that is known to be published, which covers a record with fewer
than three seals.

The record also names each member's **instance id**, which `members.json` stores with a fingerprint of that very file
(`cli/node/json_member_file`). A node that finds the file copied or absent draws a new id. No quorum counts it until a formation or the leader
has recorded that id, and from then on none counts its original.

### Failed disks, restarted leaders and `--without`

A failed disk takes no promise and no seal, so its node promises in memory, and is neither awaited nor counted. If a formation cannot do without such disks and every member answers, their nodes stop
their etcd members and write the new term to `members.json` instead, and the other nodes become the controllers. The disks then count
as old. While most controllers' disks have failed, the leader stops its own member to cause that formation. A formation also leaves
out the nodes whose members exited in the previous attempt, if they would be a majority of the controllers.

A leader that has restarted cannot continue a running generation. Once a node with memory answers, it stops its etcd member, and so does each
such successor, until that node is elected or coordinates a formation. If every node with memory has a hung, failed or full disk, one
of them coordinates all the same. It does not vote and is no controller, uses etcd through the controllers, and hands the leadership to
one of them once it has readmitted them.

A formation that leaves members out by `--without` may fail to restore, and those members may then run by themselves. Its nodes
then give up its record and its promise for their record.
