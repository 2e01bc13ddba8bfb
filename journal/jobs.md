# Jobs: the barrier, and stopping a job

## The problem

The barrier after each step is the model's hot path, and it is also where a cut, a pause and a move stop a job. The
project's measurements of MPI show what it costs even there: with 8 ranks, a barrier each step takes a 4096 x 4096
Jacobi from 217-270 to 196-254 steps a second, and a 1024 x 1024 one from about 11,700 to 7,700. A cut must also know,
synchronously and on one node, exactly which step each task is in and what it has printed.

The prior work is the combining-tree barrier, the pairwise order of reproducible reductions, and application-level
checkpoints at a step boundary as in SCR. Nothing below was timed against an alternative: the options were rejected by
argument, and the only figures are message counts from the simulator.

## The root of the tree is the job's home

| Option | Why not |
|---|---|
| The root is one of the hosts, and the home is told afterwards | The same two hops for every other host. A mid-step capture at the home would not know the current step, so a restartable job could repeat the wrong one. |
| Dissemination or all-to-all among the hosts | One hop on small clusters, but no single place decides that a step is the last before a cut, and all-to-all is not constant for each node. It is the option to measure if the barrier limits small grids. |
| **The home is the root** | Chosen. Stopping is withholding a release. It costs a round trip a step when all tasks share one node that is not the home, and a hand-over must move the root mid-step. |

Up to 32 hosts report to the home; beyond that there are about sqrt(n) relays. In the simulator, 1,000 hosts exchange
1,998 messages a step, of which the home sends 62 (`JobScaleTest`). A task makes one client request a step.

A hand-over drops the arrivals that the old home had collected. Each child keeps its last arrival and repeats it to the
new home. The *old* home sends the redirect, because it then follows that node's last release on the same link: sent by
the new home, it could complete the hand-over, and allow a power-off, with a release still in flight.

Assignments, yield requests and output go directly between the home and each host. They are off the hot path, but
they do make the home open a link to every host.

## Reductions

A left-to-right sum needs every value at the root, or a serial chain. One fixed binary tree over task indexes lets any
node combine two sibling blocks, whatever the placement: 70 contiguous tasks leave their host as 3 blocks.

## Yields

A yielded task can block another that spins on it. Withdrawing the request once, for good, would fail every cut of a
job with hour-long steps whose tasks check the flag more rarely than the grace period. Requests therefore alternate
with withdrawals, in doubling windows.

A mistake in the first draft: yield requests travel directly and releases through relays, so either can overtake the
other. The draft handled a request that came early, but one that came after a later release would have stayed in force
with nothing to withdraw it. A request now names its round, and a host drops it in that case.

A second one: refusing to start a process on a locked host. A freeze that locks before it holds could then catch a job
with half its processes started, which can reach no boundary. The home makes that decision alone.

## Between FLOE_STEP_DONE and the exit

| Option | Why not |
|---|---|
| Restore the task as done | Its final print or file is lost, and the job reports success. |
| Start it again and return from `floe_run_task` at once | A program tells done from moved by what its step function did, so it would skip its final work. |
| Repeat its last step | Wrong unless the job is restartable. |
| **A cut waits for the exit** | Chosen. The other tasks run on meanwhile, since the process may be waiting for them. A process that lingers for hours does block checkpoints, which then report a timeout. |

## Output

A host sends its arrival only after the home has acknowledged its earlier output. That orders output by step and makes
it complete at every stop, for one more round trip on the steps that print. Carrying output inside arrivals would save
that trip, but put bulk bytes through the relays. Lines are assembled at the home, not the host, so that an unterminated
line is in the cut and a task can finish it on another node.

## What the tests catch

Random interleavings (630 runs in the suite, and 12,600 once) found no fault, so seven rules were removed one at a time.
The suite caught four: the output flush before an arrival, the repeated arrival, the wait for exits, and the saved
finished-step flag. Two needed a link blocked at one moment, and now have scripted tests: the overtaken yield request and
the report that both homes receive. No test fails without the seventh, which keeps a host from acting on a yield
request before its round's release arrives.

## Tuning thresholds and details of running jobs

These details were moved here from `docs/internals/jobs.md`, which defines the terms.

### Synchronization

| Wait | On one node | Between nodes |
|---|---|---|
| Neighbours | The task reads their positions. | The node sends the positions together with the predicted pages (`jobs/host/neighbor_links`). It waits up to 100 ms for all tasks that border the same node, so that they share one message. |
| Barrier, allreduce | The last task to arrive reduces the values and releases the others. | The last task wakes the node, which reports to the home through a tree. Up to 6 hosts instead send each other their parts of a collective. A job that moves no pages uses channels. |

A job with neighbours, or with all its tasks on one node, begins steps without its home, up to a **step limit**
(`jobs/home/job_steps`). The hosts report their positions at most 40 times a second, and the home keeps the limit ahead. To stop the
job, the home sets the limit to 0, learns from each host which steps have begun, and sets the limit to the next step.

### Channels

A **channel** (`sync/channel_memory`) is a pair of byte streams between two tasks, for one assignment. The node creates them on demand,
separately for `sync/halo_exchange` and `sync/direct_collective`.

A byte stays in the sender's ring until it is acknowledged, and both remote paths carry its offset. The receiver asks for forwarding while it has no socket or
has waited 100 ms, and withdraws that when the socket catches up. So a broken socket loses nothing. The answer has the peer's progress, which shows a mismatch or a cycle (`sync/cycle_detector`).

A direct collective reduces to one task on each host, and those tasks exchange their parts by recursive doubling. If a task has left the step, the calls differ, or
the job moves pages between nodes, a flag reaches all tasks, and they repeat the collective through the nodes. A task that exchanges also sends the end of each
step over its sockets, unless its node has pages to send with that signal.

### Load balancing

The home measures each task's compute time, without its waits for other tasks, in windows of 0.5 to 2 s and at least two steps.
It plans the blocks that give the shortest step. In each following window it adds up the time that this plan would have saved,
beyond 4% of a step. The tasks move once that sum exceeds the time of a move and a margin for noise (`jobs/placement/job_placer`).

One placement cannot distinguish a slow node from heavy tasks, but the measurements after a move can. A move that gains nothing
triples the threshold for the next.

### Moves

The pages on which a moved task has faulted stream from its old node's memory (`coherence/traffic/page_streamer`). The new node becomes
the owner of those that the task wrote or that no remaining task uses, and gets read copies of the others. A stream to a new host
waits until its processes have started, unless the old node is leaving. The home withholds the next
step until each old node, and then each new one, reports that its stream is nearly done. Until then the dirty pages, which go first, wait for
credit as a writer does. A leaving node withholds its other batches during its flush. It then delegates them, like any batch that has
failed, to the new node, which fetches copies of those pages from wherever they are.

A new job is created at the node that its name hashes to, and moves before it is acknowledged. A job also moves off a node that is leaving, is about to suspend, or has no
task of it left, whose last one waits for that. A **hand-over** (`jobs/home/job_hand_over`) works in mid-step:
