# One restartable view change

## The problem

Ownership moved in several procedures: the reassignment of a detach or a join, the drop, the readmission, and the hand-over images that a detach, a
laptop or the leader saved for later drops. The reassignment could not be abandoned, and barred every drop. So the death of any node inside it, even of
a laptop that had only read, failed the alarm's freeze ([L212](bugs/L212-death-during-reassignment.md)): 4 of 4 runs in the simulator, and 3 of 34
freezes on real processes. The guarantees listed eight conditions under which a node could not be dropped.

The root cause was the order. A leaving writer gave its pages away first, and their locations were stored afterwards, if at all. In between, and
whenever an image was missing, every node counted as the holder of a sole copy.

## The decision

A node publishes its manifest **before** it leaves. No step of the view change then moves the only copy of anything, and any failure can be answered by the
drop's sequence, which needs nothing from the previous attempt. [The control plane](../docs/internals/control-plane.md#a-view-change) describes it.

`models/view_change.pml` was written before the code. It has 17 million states, and fails without each of its 16 rules.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| How to survive a death in a reassignment | Let the drop interrupt it, and resume it afterwards. That patch added 200 lines, and each procedure had to know the other's states. | One open view in the record, and attempts that share no state. |
| Whether a planned change resets the directory | Always. Every owner would scan its pages and send them to every home, which is a million messages on 1,000 nodes, and all read copies would go. | The first attempt skips the reset if every node has finished its requests. Its stop has the same three rounds as before. |
| Who publishes | Each node by itself, with a compare-and-swap on the number of images, as laptops did. Of 30 that publish at once, 29 would start again. | The leader, for all idle nodes in one commit. Their gates close before any lists its pages, so the manifests of a root need no order. |
| Where the manifests are kept | One for each member, in the record. A node that rejoins would replace the manifest on which its adopters rely, and 1,000 entries would be sent with every version. | A short list of roots. One that covers every unmarked node replaces the others. |
| Compaction | Rewrite the manifests with the cuts. The reader of a departed node's manifest and the page's owner would each copy the page, and pages that were rewritten since would be kept. | Compaction ignores them. They are roots of the sweep, and are replaced just before it. A manifest that is still accurate is kept, or else each sweep on full disks would cause the next. |
| When an idle writer publishes | As soon as it has no dirty page. Clients that pass a page between nodes would then wait for a commit at each write. | After 5 s without a write fault, or 0.4 s if the node may vanish. |

## What the first runs found

| Failure | Cause | Fix |
|---|---|---|
| A laptop with a dead peer kept its mark for 2 s. | It announced its idleness only in a report, and a round of heartbeats waits for a silent node. | A battery node requests its publication. |
| A detach missed its deadline on a saturated link. | The publication of idle writers held the turn, and the detach's own followed its preparation. | The former has the lowest priority, and the latter runs beside the preparation. |
| An attempt never readmitted a restarted node. | A second drop was waiting for its turn, and had the broadcasts bypass that node. | A node that is being readmitted is not bypassed. |
| Two deaths failed a freeze after a third node rebooted while joining. | That node became a holder before it had a seal, so its disk counted as lost. | A node becomes a holder once it has answered after the publication of its join. |
| A freeze on full disks could not store its manifest. | A migration left room for the manifest's bytes, but not for whole pages and batch headers. | It leaves 32 more pages. |
| A drained writer died during the view change of another leaving node, and could not be dropped. | Only the departing nodes published, and no node can while a view change is open. | Every drained node publishes before it opens. |
| Nodes that had "died" stalled the view change. | The simulator's repair of an overlapping partition restored some of their links. | A death blocks the lanes, which no partition does. |

The change added 1,140 lines to `src` and deleted 1,046, so it did not make the control plane smaller: the publication of idle writers costs
about as much as the hand-over images and the second procedure saved.

## On real processes

`tests/long/detach_cascade.py --repeats 40 --seed 1001` passed 40 of 40 times on an overloaded machine: 30 battery nodes left a job on 64 nodes, while readers died and an alarm came.

## Seeds with the wider draws

| Seeds | Failures |
|---|---|
| 1 to 2,048 | 1645 ([L432](bugs/L432-early-cut-on-upper-bound.md)) |
| 4,000 new ones, on two builds | 3001982 ([L554](bugs/L554-two-nodes-with-one-link.md)), 3100672 ([H610](bugs/H610-returned-pages-change-group.md)) and 3101852, where a simulated process wrote its buffer at its exit with no lease. That seed passes once it waits for the lease, as a real one does. |
| The next 500 | 3102288 and 3102376: the simulator waited 2 minutes for an alarm of 4, which drops a group's writer only after half of its time. It now waits for the deadline too. |
| 582 with only the alarm events or groups | 18 ([W551](bugs/W551-mpi-move-after-failed-save.md)), 102 ([L552](bugs/L552-home-of-laptop-job.md)) and 289 ([L554](bugs/L554-two-nodes-with-one-link.md)) |

The target of 10,000 was not reached. The stall of a detach, and 30 nodes leaving 1,000, were not measured again.

## Departing and readmitted nodes

Departing nodes take every step but the registration. If the reset is skipped, the read copies stay, and the hand-over moves just the directory
entries whose home changes. A view change whose stop fails before any step is withdrawn. After a step, the space stays stopped until it closes.

A readmitted node serves its fragments from the first step on, and becomes a home in the next view change. If its seal names an earlier cut, the
leader first looks up every fragment of the last cut.
