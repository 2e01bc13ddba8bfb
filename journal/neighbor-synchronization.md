# Neighbour synchronization

## Problem
On 64 machines with a round trip of 2 to 3 ms, a plain TCP stencil ran at 62 to 70 steps/s, and at 33 to 36 with a barrier in each
step. Floe ran at 36 to 40, so the barrier was the whole gap. On one node, 24 tasks ran Jacobi 1024 at 0.22 of shared-memory MPI,
because each made a socket call to the node in each step.

## One mechanism for both
Each task publishes its position in memory that it shares with its node, and the node copies positions to the nodes of its
neighbours. A task waits for a remote neighbour exactly as for a local one. The task's side does not block, so libfloe and the
simulator run the same code.

| Question | Options | Choice |
|---|---|---|
| How does a job stop at one step? | Withhold the next grant of steps: no message, but a window sized for short steps lasts hours if they become long. Or forbid all steps, ask which have begun, and allow those. | The second, for one round trip. The window only bounds the drift. |
| How large is the window? | From an estimated step time, which two trivial first steps spoil. Or the steps that the slowest task has ended in 250 ms. | The second. It doubles by itself while it is the limit. |
| How do hosts learn who names their tasks? | Store the graph at the home, and in its hand-overs and cuts. Or run a collective after each assignment. | The collective. The existing mismatch check then detects a task that declares nothing. |
| Does a move keep the segment? | The node would rewrite a slot while its task may be between a check and a store. | Each assignment has a new segment. |
| One signal for each task, or for each pair of nodes? | The pages that two nodes exchange cannot be attributed to pairs of tasks, and a signal without its pages resets their prediction. | For each pair of nodes, with a timeout of 100 ms so that no task depends on a non-neighbour. |
| A task falls far behind, then slows down | Stop each task at its own boundary, as if it had yielded. | Not built: the interface promises one step. The cut waits. |

In the simulator, a ring of 8 nodes sends 2.18 messages a node a step, heartbeats included; with the barrier, 3.75. System call
traces on 16 machines showed one message a neighbour a step and no fault.

## First results
Three runs of `bench/speed.py --scale 0.3` on a quiet 32-core virtual machine, as ratios to MPI, before the changes of the next section:

| Case | Before | Neighbours and shared memory | Target |
|---|---|---|---|
| Ocean, ETOPO5, 16 nodes | 0.75 | 0.66, 0.90, 0.92 | 0.95 |
| Jacobi 4096 | 0.82 | 0.74, 0.85, 0.98 | 0.95 |
| The same on 8 cores | 0.51 | 0.84, 0.87, 0.95 | 0.9 |
| Jacobi 4001 | 0.72 | 0.59, 0.64, 0.67 | 0.8 |
| Jacobi 1024 | 0.21 | 0.35, 0.37, 0.38 | 0.5 |
| Jacobi 1024, 24 tasks on one node | 0.22 | 1.1 | 0.9 |
| 4 by 4 tiles with packed edges | | 0.88, 0.90, 1.02 | |
| Allreduce, by mistake with a neighbour exchange after each | 100 us without one | 108 to 115 us | 60 us |

## Second designs
These were measured at a raised scheduling weight on a machine with a load average of 50 to 120,
in one or two runs with 4 nodes on 4 cores. Counts are reliable
there, and rates only show a direction.

**The node waited behind its task.** `/proc/PID/schedstat` showed the event loop runnable but not running for much of a step. EEVDF lets
a woken thread preempt only if it is eligible and has the earlier deadline.

| Jacobi 3001 | The node's run delay a step | Steps/s |
|---|---|---|
| Default | 2.7 ms | 112 |
| A time slice of 100 us | 1.3 ms | 146 |
| A time slice of 500 us | 1.5 to 1.9 ms | 144 to 153 |
| **Chosen:** that, and nice -10 where permitted | 0.4 to 0.6 ms | 159 to 171 |

Raising the tasks' nice value needs no privilege, but any other process would then take their cores.

**Drift made unaligned bands slower than the barrier did.** Two neighbours write the page between their bands, and with drift
either may be last. The reader's pattern then has no period. Now the last writer adds that page to the adjacent push. In the
simulator no read miss remains, and on real nodes messages fell from about 12 to 11 a step. Two ownership transfers a step remain, of five
messages each. Letting both nodes write and merging the difference would remove them, but would break atomic instructions.

**An occasional reduction shifted every period,** so the halos were learned again after each. A wait inside a step now counts as a phase
only if the previous step had it too. With a collective in every fifth step a node sends 2.38 messages a step. Numbering phases by step
and position in the step was rejected, because a step with many exchanges then has no constant period.

**A node that runs late sees two phases end at once.** It used to drop the first one's pushes. It now sends both.

**The first neighbour's message waited while the second one's pages were protected and copied,** since a link posts its write.
Returning to the event loop after each link took Jacobi 512 on 5 nodes from 1,508 and 1,944 to 2,537 and 3,000 steps/s.

**Allreduce took two hops.** Up to six hosts now send each other their parts. The interleaving test found a hang in the first version: a
host whose tasks were all done took part in an exchange, and then never arrived at the step's barrier.

## Patterns that were not tuned for
Single runs on the same loaded machine, before the second designs except that for the occasional reduction:

| Pattern | Floe | MPI | Messages a node a step |
|---|---|---|---|
| Bands, three exchanges a step | 123 | 123 | 8.0 |
| 2 by 2 tiles of 1024, packed edges | 475 | 548 | 2.6 |
| 8 tiles on 4 nodes, three exchanges | 208 | 288 | 7.9 |
| 2 by 2 tiles of 1000, so that edges share pages | 187 (267 afterwards) | 851 | 12.8 |
| 2 by 2 blocks of one row-major array of 4096, 60 steps | 9.8 | 69 | 1,108 segments, 10 MB |

The last moves a page for each row of a column, 512 times MPI's bytes. No prediction can fix that; the program must pack its edges.

## What remains
A node that shares its task's core spends 210 to 280 us on a step of Jacobi 1024, with a flat profile: 18% in `send`, 17% in context
switches, 9% in punching holes, 8% in AES, 5% in filling frames and 4% in userfaultfd calls. With the node on another core, each punch and
protection also costs a TLB shootdown. On 16 separate machines the ocean with 64 tasks ran at 0.72 of plain TCP, and the node's 1.3 ms a
step was the gap: 0.3 ms to punch holes and 0.25 ms to fill new frames.

Not built: a task could unmap its own halos, so that the node reuses their frames with no shootdown. The node cannot verify that, and
a wrong claim would let a read return stale data.
