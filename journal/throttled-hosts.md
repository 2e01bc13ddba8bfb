# Throttled and starved hosts

## Problem

[With the default deadline](where-the-time-goes.md#the-second-run-with-2-tb), up to nine of 330 hosts had a dirty limit below their working set, and throttled the whole job for good.
A balanced step took 4.8 s against a limit of 1.5, since each step waited for the slowest host while 40 cores were free. A host with 6.4 GB needs a drain rate of 79 MB/s.

## Why the rates fell

A rehearsal on 36 such machines logged every change of a limit. In its freeze the disks were the limit: every node stored 77 MB/s or more, and the slowest machine 94.

| Cause | Evidence | Change |
|---|---|---|
| The first seconds of a checkpoint share the cores with the tasks' copies of their pages | In one checkpoint 10 of 34 nodes fell to between 26 and 76 MB/s. A stripe's encoding took 26 to 109 ms, against 4 to 10 in the freeze. | [H1011](bugs/H1011-checkpoint-lowers-limits.md) |
| A sample counts stored bytes, but a writer that waits for its processor stores only its pages over their compression ratio | In the simulator, a writer of 20 MB/s at a ratio of 3.8 stayed at 5.3 MB/s on a link of 25. This is what made a low rate permanent. | [H1010](bugs/H1010-compression-pins-drain-rate.md) |
| The probes of a power-on run beside the reload | 5 of 34 nodes started at 4 to 69 MB/s, and stayed there for 22 s or more | [H1012](bugs/H1012-power-on-lowers-limits.md) |
| One stall set the rate of a disk, which writers then avoided | On 7 overloaded machines the cluster's rate fell from 111 to 1.8 MB/s with a stall of 2 s | [H1013](bugs/H1013-stall-pins-disk-rate.md) |

In a second rehearsal, with the first two changes, no checkpoint throttled a node. One node's sample fell to 63 MB/s, and its rate was held at 96. The other two changes have not run on separate machines.

Wrong guess: one slow holder lowers the samples of stripes. With a holder's link at 1/250 of the others', the earlier code kept the rate in the simulator. It lowers the first probes instead (H1012).

## Relief

Every 3 s the job's home surveys the nodes. A host is throttled if its tasks have written more pages than 12/13 of its limit for 8 s, and a writer has waited for credit for 5% of that time.

| Question | Chosen | Rejected |
|---|---|---|
| The evidence | Written pages and stalls | Written pages alone, as in the prototype. They include pages that were written once. In the rehearsal it also moved a task for a limit that was low for seconds, which cost 13 s. |
| When the state ends | When the limit has risen | When the stalls end, by reasoning: they also end while the host waits for other tasks. |
| Which tasks | The largest of the host with the highest excess, until it has a margin of 15% | Host by host, by reasoning: with few free cores, a margin on one would take the core that another needs. |
| Where to | The fastest host with a free slot and that margin. Then one without the margin, and then a shared slot, if that costs less than the stalls. | |
| Late surveys | A timeout of 5 s. A silent node keeps its state, and gets no task. A plan needs only its own destinations to be unchanged. | Requiring every reply, as the balancer did |
| A distant boundary | The surveys go on, and the plan follows them until the job has stopped. A freeze cancels it. | More credit for that step: it would break the bound. |
| Oscillation | The limit that throttled a host stays in force for placements for 10 minutes, and twice as long after each repetition | |
| MPI jobs | Not relieved. Their ranks write Floe's pages only in a save, and a move needs one more. | |

| Case, one run each | Before | Now |
|---|---|---|
| Simulator: one link of 14 falls to 1/13 in a checkpoint. Seconds from the first stall until the task has left. | Not in 120 | 21 with the barrier; 33 with neighbours, which run a step ahead |
| Local nodes: 3 tasks of floe-ocean on 2 hosts of 2 cores, a deadline of 60 s, and one link lowered to 80 MB/s | Steps of 17 to 26 s in place of 1, for all of 180 s | The task had moved after 20 s. The remaining one just fits its limit, and had steps of 2 to 4 s for another 30 s. |

**What stands in the way of 30 s** is the boundary. The decision takes 9 to 15 s. The throttled step must then end, unless the tasks yield, and the pages cross the slow link.

## The balancer

A replay fed `LoadBalancer` with synthetic times of 950 tasks on 330 hosts: 53 s of start-up, starved hosts at 1.6 to 2.6 times the median, and moves at 150 MB/s. Means of 5 seeds over 900 s:

| Starved hosts; other speeds; checkpoint interval | First move, s: before; A | Step, s: at first; at the end before; with A; with A and B |
|---|---|---|
| 3; 12% apart; 5 min | 124; 72 | 3.95; 1.98; 1.99; 1.99 |
| 3; 12% apart; 1 min | 307; 116 | 3.95; 1.98; 2.01; 2.01 |
| 9; 12% apart; 5 min | 121; 76 | 4.38; 2.03; 2.05; 2.05 |
| 9; 20% apart; 5 min | 138; 87 | 4.38; 2.58; 2.64; 2.43 |
| 9; drifting by 15%; 5 min | 135; 83 | 4.55; 2.84; 2.77; 2.61 |
| 20; 12% apart; 5 min | 218; 199 | 4.62; 3.98; 3.94; 3.40 |
| 20; drifting by 15%; 5 min | 182; 154 | 5.08; 4.12; 4.29; 3.61 |

- **A.** A gain of 20% or more also counts for the time that no window has covered: the start-up, checkpoints and reloads. At 10% alone, the steps in 900 s changed by −7 to +6%.
- **B.** The estimate of an emptied host returned to the mean within 10 minutes, so the balancer moved tasks back to starved hosts. That time is now at least 100 moves.
- A window now counts although some node misses its survey. An emptied host that missed one also lost its estimate, and took its share when it answered again.

A and B did not suffice. In a second rehearsal on 36 machines, one host computed for 3.0 s and the median for 1.45, and nothing moved in 95 s. The guess was that the model took a slow
processor for heavy tasks. A replay of those machines' times showed otherwise: it finds a slowness of 1.5 to 2.0, and the right plan. But the next slowest hosts leave a gain of only 20 to 30%,
which needs minutes to repay a move of 22 s.

- **C.** A clear gain needs to repay only a quarter of a long move, and before the first move 10% is clear. A job with gigabytes in a task is likely to run for far longer than it has.

| Replay | With A and B | Also with C |
|---|---|---|
| Those 36 machines: the first move, s, of which 26 are start-up; 8 seeds with 5% noise | 71 to 128 | 38 to 40 |
| The same with 12% noise | 75 to 227 | 38 to 119 |
| 330 hosts, none starved, 20% apart: the first move, s; steps in 900 s | 267; 317 | 107; 327 |
| 20 starved: the same | 199; 200 | 94; 208 |
| Speeds that drift by 15%, with 0 to 20 starved: steps in 900 s | 176 to 288 | 1 to 4% fewer |
| The same with a checkpoint every minute | 61 to 132 | From 1% more to 15% fewer |

So C costs needless moves where speeds drift, and at most one move in a job that ends soon.

Wrong guess: the choice of moves needs work. It already empties the slowest hosts first. Using the windows of a checkpoint was rejected, since [one of them](load-balancing.md#moving-few-tasks) had overloaded 41 hosts.

**What stands in the way of a step of 1.5 s:** 40 free cores empty 13 hosts, so the 14th slowest sets the pace. A fourth task does not fit in a fast host's memory.

## The first placement

Among hosts that are otherwise equal, those whose dirty limit is a fifth below the median keep their cores free. That is all the evidence before the first step, and it is weak: in the
rehearsal the three slowest machines had probed 134, 186 and 179 MB/s, within the others' 94 to 240.
