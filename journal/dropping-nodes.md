# Dropping a node that has only read

## The problem

Only a node that was no home, holder or controller could be dropped, which in practice meant a battery node. The loss of
any other node caused a rollback, or `degraded` if a plain client had written anywhere, although nothing had been lost.
On the code before this change, 7 of 16 campaigns on 8 and 16 nodes failed, 5 of them because of this or of a restart
(`fault-campaign.md`).

## Knowing that nothing is lost

| Option | Verdict |
|---|---|
| Ask the homes whether the node owns a page | Still used for battery nodes. A lost home takes its shards with it, and a home owns every untouched page that is read. |
| The node's last report | It may have written after it. |
| The leader's memory of write requests | Lost with the leader, which may be the very node. |
| A mark for each member in the record, set before its first write after a cut | Chosen. |

An unmarked node got no page after the cut, so each of its pages is in the cut or is zero. Three other ways to get newer
state had to be closed: the pages of a detaching node mark their new homes, a job marks its home, and compaction no longer
follows a page that has left. One transaction takes all queued marks. A node with tasks keeps its mark across a cut, so a
checkpoint adds no etcd write to a job's step. Marks are not sealed, so a new ensemble marks every node.

A node that wrote after the cut and has written everything back is not dropped: only it knew where those pages went.

## Rebuilding without a drain

A stop waits for every open request, and those that involve the lost node never end. Repairing each kind of request
(a read that was forwarded, a transfer without its commit, an invalidation) was rejected on paper: a repeated read can be
granted twice, and the second grant makes the owner believe in a copy that the reader has discarded.

Only an ownership grant carries state that exists nowhere else. So owners stop granting and flush their links, and then
everything else is discarded, read copies included. The coherence messages then use a new generation number on the wire,
so that the dispatcher refuses older ones, also from a paused node that wakes. Every manifest of the cut is read, because a
restore or an earlier drop may have given the node pages of any of them.

The node stays a member until the last commit. If the cut turns out to be unreadable, a restore can still use its disk.

## What went wrong

Kills at random phases of a freeze, checkpoint, detach or restore on 2 to 7 real nodes, and new campaign seeds, found these.

- A cluster of three nodes needs the seal of each, so a publication waits forever for a dead one. A restore hung on that,
  and a migration or a join kept the locks that a drop needs. A restore now gives up its attempt, and a drop excuses its
  nodes from sealing.
- A node that died just after joining again counted as one more lost disk, although its old fragments were already lost.
- A checkpoint that a node's loss interrupted kept waiting for its whole deadline. It now fails at the node timeout.

Open: a node that dies inside the stop point of a reassignment, which took 1 to 4 ms in these runs, is not dropped. A job
may then be on its way to that node, and the drop has no way to redirect it.

## The fence

The fence's signal could be blocked, and a thread had no timer for its first 100 ms.

| Option | Verdict |
|---|---|
| A timer that sends SIGSTOP | SIGCONT discards a pending stop. |
| A timer that sends SIGKILL | Kills the clients of a node that returns with its memory. |
| A helper process that shares the address space | Helps against SIGSTOP, but is suspended with the machine. |
| Interposing `pthread_create` | Does not work for a library that is loaded with `dlopen`, as in Python. |
| glibc's own signal 33, which it removes from every mask | Chosen. The handler passes on what no timer sent. |
| Spare timers aimed at the process | Chosen. Each waking thread takes one pending signal before its next instruction. |

The kernel has no timer that a new thread inherits, so the number of threads without their own timer stays bounded, by 64.

## A review by reading

Two models that had written none of the drops, migrations and prefetches traced eight faulty executions that 36,000 seeds had not
shown. All are fixed. Each has a test, in `sim/reader_drop_test.cc`, `sim/drop_test.cc`, `sim/detach_executions_test.cc` or
`src/store/migrator_test.cc`.

| Execution | Fix |
|---|---|
| A node that a cut left out records its write with the older epoch, and is later dropped as unchanged. | The leader raises the mark to the record's epoch. |
| A repeated read gets two grants on two lanes, and the late one installs a stale page. | Grants name their request. |
| A prefetch's grant is lost with a node that is dropped as a reader. | Invalidated prefetches are repeated when a node departs. |
| Evacuated copies carry the target's version, so no holder lists their stripe for the rebuild. | They are listed while a slot is lost. |
| Losses were counted by layout, but an evacuation spreads a stripe over two. | One function counts them for the redundancy and for a drop. |
| A drop names a node that was just dropped as a reader; its commit waits for the seal of a second lost node. | It fails; the second node is excused. |
| A migration keeps waiting for an evacuated holder. | Its holders are refreshed. |

Writing the test of the first row showed that its fix was half of one. The node was no longer dropped, but the plain write
still had the older epoch, so the cluster rolled back and discarded it. A node that had recorded a write before the cut did
not even ask again. The leader now raises every recorded write to the base cut's epoch, and a cut that leaves out a node
with a mark carries the recorded writes over. The cost is a `degraded` in place of a rollback until the next cut.
