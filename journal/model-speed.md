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

## The final code, on a contended host
Three alternating runs of `--scale 0.25`, on a virtual machine whose cores waited for the host's for 41 to 77 s in each
24 s run. The ocean case did not finish in the time that was left to it.

| Steps/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Jacobi 1024: Floe, MPI | 1,793, 5,549 | 201, 4,527 | 222, 5,330 |
| The same with `--disable prediction`: Floe | 797 | 439 | timed out |
| Jacobi 4096: Floe, MPI | 145, 225 | 98, 169 | 112, 185 |

The slow runs are unexplained. A guest cannot see that its host has no spare cores, and Floe polls with twice as many
threads as MPI, so polling may make them worse. `--disable polling` on such a host is the next measurement.

## Read-ahead
A scan of more than 4 MiB keeps up to three windows in flight. Its gain by itself has not been measured. A scan reaches
0.6 to 0.8 GB/s. The likely limit is the owner's one thread, which copies, encrypts and sends every page.

## Not built
Ownership prediction (two neighbours' shared page costs two write faults and a read fault a step), a shared-memory
barrier, frame reuse, and an export that bypasses the disks.
