# Model speed

## Problem
A stencil on a page DSM pays, for each halo and step, a read fault, an invalidation and a write fault, and each is a
chain of wake-ups. MPI pays one message. `bench/speed.py` runs both on the same kernels.

The figures are single runs of `--scale 0.3` or `0.4` on otherwise idle 32-core virtual machines, a different one for each
table. MPI alone varied by up to 24% between cases of nearly equal size, so small differences mean nothing.

## Barrier prediction
It resembles an update protocol for iterative programs, but each move is an ordinary one of the
invalidation protocol (`BarrierPredictor`), so that unsynchronized readers still see the latest write.

A temporary instrumentation gave these means for one node, in microseconds a step:

| Case | Pages received | Protect | Drop copies | Copy out | Install | Unprotect | Compute | Wait at the barrier |
|---|---|---|---|---|---|---|---|---|
| Ocean, ETOPO5, 16 nodes | 41 | 50 | 117 | 70 | 187 | 52 | 9,684 | 3,484 |
| Jacobi 4096, 8 nodes | 14 | 29 | 60 | 31 | 74 | 27 | 4,908 | 2,345 |
| Jacobi 1024, 8 nodes | 4 | 39 | 53 | 6 | 21 | 7 | 348 | 508 |

The guess was that hole punching and copying cause the gap. They are under 4% of a large step, so frame reuse was not
built. The gap is the wait for the slowest task, which MPI's neighbour-only synchronization averages away.

The instrumentation also showed up to 0.4 faults and invalidations a step that were never predicted, which raised a
small step's compute time from 144 to 333 us. An invalidation that came after the reader's arrival was counted in the
next round, although it usually comes from a slower neighbour in the same round. That is fixed and has a unit test.
The gain of the fix by itself has not been measured.

## Polling
| Variant | Ocean | Jacobi 1024 | Miss p50 |
|---|---|---|---|
| No polling | 77.5 steps/s | 675 steps/s | 278 us |
| Node and task poll for 4 ms; the task only if its mean wait is under 1 ms | 75.3 | 1,162 | 156 us |
| The same for 300 us | 76.6 | | |
| MPI | 105 to 111 | 5,404 to 5,484 | |

In a large case the task's waits were too long for it to poll, and it was placed on a core anew at each step. On a
second machine, with the task polling for up to 20 ms:

| Variant | Ocean | Jacobi 4096 | Jacobi 1024 |
|---|---|---|---|
| Chosen | 85.9 | 192 | 1,388 |
| The node polls through the step too | 87.5 | 172 | 1,300 |
| That, with no `sched_yield` | | | 1,472 |
| That, with each thread pinned instead | 84.7 | 203 | 1,472 |
| Pinned, and no polling | 91.1 | | |
| MPI with a barrier added to each step | 95.1 | 209 | 4,857 |
| MPI | | 226 | |

No variant is clearly better than the chosen one. Pinning without polling deserves more runs, but would take the
placement of threads from the application.

On a virtual machine whose cores waited for the host's for 41 to 77 s in each 24 s run, that variant ran Jacobi 1024 at
1,793, 201 and 222 steps/s, against MPI's 4,527 to 5,549. A guest's load average does not show that its host has no spare
cores. `PollingPolicy` now also stops polling for 250 ms when it keeps losing its core. No such host was available again,
so that rule has a unit test but no measurement on one.

## The timeline of a step
A temporary trace stamped each task's start and end, and each node's events, on quiet 32-core virtual machines (AMD
family 25). *Latency* runs from the end of a step's last task to the start of the task that is last in the next step. The
computation varies by 20% between runs of either program, and latency by far less, so variants were judged by latency.
All are single runs of 150 to 1,500 steps, in microseconds.

| Latency | Jacobi 1024 | Jacobi 4096 | Ocean |
|---|---|---|---|
| MPI; with a barrier added | 33 to 45; 115 | 89 to 113; 116 to 146 | 460 to 610; 479 |
| Floe before | 377 | 1,119 | 1,450 |
| No polling in the node | 745 | 1,015 | 1,885 |
| The node always polls | 363 to 407 | 386 | 4,172, on a contended host |
| Each task pinned to one core with its node | 548 | 532 | 1,586, on that host |
| *The rows below release the last host first* | | | |
| The node always polls | 312 | 314 | |
| The node polls from its task's arrival | 404 | 702 | 1,945 |
| The node polls from the first sign of any arrival | 477 | 577 | 1,385 |
| That, and tasks sleep after 1 ms | 418 | 614 | 1,023 |
| The waiting task pins its node to its own core | 298 | 399 | 725 |
| **Chosen:** polling by load, and moves beside the barrier | 424 | 327 | 685 |

- The earlier conclusion was half wrong: a large step lost 1 to 2 ms to latency, not only to waiting. The node's mean wait
  was too long for it to poll, so every hop woke an idle core. Now it polls through a round of under 50 ms while a quarter
  of the cores are free, and otherwise from the round's first event.
- The slowest task is mostly the same one in consecutive steps, so the root releases in reverse order of arrival. By
  itself that took Jacobi 1024 from 407 to 312.
- A host used to protect, drop, encrypt and send before its arrival left. Now the arrival leaves first and names the nodes
  that will get moves, and the release tells each host how many senders to wait for. The root hears of the last task
  after 73 us rather than 241 in Jacobi 4096, and 110 rather than 922 in the ocean. In Jacobi 1024 it gains nothing,
  since the neighbours' pushes are then the longest path. Guessing the senders from history would need no new field, but
  would pay a timeout whenever a pattern ends.
- Moving the node to the waiting task's core avoids the wake-up and the TLB shootdowns (the work at arrival fell from 160
  to 60 us), and keeps one core busy for each task. It was rejected because any thread or process that the node starts
  meanwhile inherits the pinning, and the chosen design is as fast. With only 8 cores for 8 nodes it was better: 467
  against 1,602 to 2,052.
- `pause` instructions between polls, and polling at up to two threads a core, showed no consistent gain.
- Tasks that poll do not migrate (under 3% of steps). Neither side gets huge pages on these machines: they are on request
  only, and off for shared memory. TLB misses were not counted.
- The task's socket accounts for about 30 us of the latency, which is all that a shared-memory barrier could save.

What remains in the ocean, in one pair of runs:

| Microseconds a step | Mean computation | Longest computation | Latency | Step |
|---|---|---|---|---|
| MPI | 4,643 | 8,352 | 607 | 8,927 |
| Floe | 6,495 | 8,524 | 685 | 9,176 |

Floe's latency is now near MPI's. But a barrier starts all tasks at once, which probably makes them compete for memory
bandwidth, while MPI's ranks drift apart by several steps. Adding a barrier to MPI raised its mean computation from 5,974
to 6,780 and its longest from 8,567 to 9,278, and gave 0.89 of its rate; in Jacobi 4096, 0.73 to 1.0. Starting a step
before the slowest task has ended the last one would need the old version of every page written, so it was not tried.

That pair was a good one. The final three gave 0.95, 0.73 and 0.79, so the target of 0.95 is missed. So is that of Jacobi
4096, where the barrier does not explain the gap. Three alternating traced runs of it:

| Steps/s; longest computation and latency in microseconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Floe | 141; 6,287, 368 | 145; 6,331, 463 | 195; 4,438, 432 |
| Floe, whose node does not poll while its task computes | 132; 6,807, 751 | 194; 4,429, 635 | 195; 4,411, 548 |
| MPI | 219; 4,558, 98 | 226; 4,283, 90 | 196; 4,966, 105 |
| MPI with a barrier | 246; 3,893, 114 | 200; 4,712, 108 | 218; 4,369, 125 |

In half of Floe's runs the same kernel took 40% longer, with no faults to speak of, no migration, and whether or not the
node polled. The next section finds the cause.

With as many cores as nodes nothing polls: Jacobi 4096 ran at 160 steps/s against MPI's 217, and Jacobi 1024 at 1,239
against 4,920. With half as many, Jacobi 1024 ran at 834 against 165, since MPI polled regardless.

## Why the same kernel is sometimes 40% slower
A test program ran Jacobi 4096 in 8 processes with no Floe and no MPI, synchronized by counters in shared memory. The
variants alternated, 18 runs of 100 steps each, on an idle 32-core virtual machine (AMD family 26).

| Memory | Synchronization | Other | Steps/s: median (range) |
|---|---|---|---|
| Anonymous, as in the MPI twin | Neighbours | | 178 (137 to 261) |
| Anonymous huge pages | Neighbours | | 197 (147 to 243) |
| memfd, as in Floe | Barrier | | 184 (146 to 282) |
| The same | Barrier | Each process bound to one core | 178 (144 to 250) |
| The same | Barrier | 8 more processes that poll | 192 (149 to 243) |
| memfd, contiguous by MADV_COLLAPSE, with 4 KiB entries | Barrier | | 184 (139 to 258) |
| The same with 2 MiB entries | Barrier | | 184 (146 to 252) |

Every variant has the whole spread, and the variants were fast or slow together, for many seconds at a time. On another such
machine one core took 2.9 to 5.1 ms for the same band in different runs, although the process was bound to it, and the share of
physically consecutive frames (0 to 93%) did not predict a process's time. So the cause is outside the guest: the host moves
the virtual cores, and other guests share its cores and memory channels. Which of those dominates cannot be seen from inside. A
ratio of two medians of three runs is therefore uncertain by about 0.1.

Binding and huge pages were not built, since neither moved the median. The twin runs with `--bind-to none`, and its arrays
have the same alignment as Floe's. The ocean's kernel masks land, so its rows cost the same and there is nothing to balance.

## What remains of the gap
Alternating traced runs on two such machines, leaving out those whose virtual cores waited long for the host's. Means, in
microseconds a step after the first 20:

| | Runs | Mean computation | Longest computation | Step |
|---|---|---|---|---|
| Jacobi 4096, Floe | 10 | 4,402 | 5,292 | 5,743 |
| Jacobi 4096, MPI | 7 | 3,827 | 5,007 | 5,061 |
| Ocean, Floe | 2 | 8,352 | 10,872 | 12,156 |
| Ocean, MPI | 2 | 6,156 | 9,535 | 9,816 |

Floe adds its latency to the longest computation, where MPI hides it, and its computation is slower. Without a barrier the ranks drift apart, so that they do
not all load the memory channels at once; the test program's barrier cost it nothing measurable, though, so this is not
proven. The first 20 steps, which include the learning, cost Floe about 40 ms more: 2% of a run of 500.

The end of a step, as medians of three runs, in microseconds after the last task's end:

| Event on the last host | Jacobi 4096 | Ocean |
|---|---|---|
| The node has the task's arrival | 21 | 37 |
| The arrival is sent, and the moves start | 62 | 97 |
| The root releases (on its own node) | 71 | 116 |
| Copies dropped: two hole punches | 148 | 227 |
| Halos write-protected | 203 | 283 |
| Halos copied | 218 | 323 |
| Halos encrypted and sent; the node reads the release | 361 | 520 |
| The last task of all starts | 429 | 1,002 |

So the slowest task waits for its own node's moves. In a variant, a host that already had its neighbours' moves, and so was
slower than they were, started its task first and sent its moves afterwards, or after 200 us at the latest:

| Alternating runs | Variant | Present design |
|---|---|---|
| Jacobi 4096, step less the longest computation, 6 runs | 342 us (230 to 428) | 401 us (307 to 497) |
| Ocean, the same, 3 runs | 842 us (690 to 968) | 988 us (896 to 1,145) |
| Jacobi 1024, 6 runs | 1,767 steps/s | 1,816 steps/s |

It gains about 1% of a large step, may lose 3% of a small one, and gained nothing on a contended host, so it was rejected.
The likely reason is that the next step's slowest task is often a neighbour, which the variant delays. A node that does not
poll while its task computes was tried again, and gained nothing. Not tried: the task could protect and unmap its own halos
before it arrives, which would spare the node's TLB shootdowns, at most 140 us.

## Other patterns
- A prediction used to end with a remote read fault, an invalidation and a write fault for each run. Now its last push is
  left unmapped, and one local fault renews it. Write faults in the ocean fell from 0.05 a node a step to none.
- A page that two neighbours write was never pushed, because its copy ended by becoming an owned page. Counting that as an
  invalidation took the read faults of Jacobi 4100 from 0.92 a node a step to 0.07. Its 1.75 write faults remain.
- The worst pattern is a large transpose, in which a node reads 3,584 single pages a step. Of its predicted step of 127 ms,
  37 ms went to protecting, dropping and copying, and 23 ms to installing. Strided copies now share one hole punch,
  whose gain by itself was not measured. A step before the pattern is learned takes about 1 s.

## Read-ahead
See [remote memory](remote-memory.md).

## Not built
Ownership prediction. It would remove those write faults, about 0.25 ms each, but the page changes its owner twice inside a
step, so one of the moves would have to be made on a timer.
