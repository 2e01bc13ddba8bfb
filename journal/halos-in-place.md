# Halos in place

**Problem.** A layered model with 300 pieces a halo ran at a third of the speed of MPI, and with 50 substeps at 0.07. A page was predicted only at
equal intervals of at most 64 phases ([H397](bugs/H397-prediction-above-32-barriers.md)). Each piece also cost three hand-offs to the thread that makes a client's
ioctls, a hole punch and a new frame.

## Predicting any cycle

The surface pages of a split-explicit step come every 2 phases, and once after 3. Its other pages come every 102.

| Option | Result |
|---|---|
| A higher limit on the period | Predicts the second kind, and learns the first anew in every step. |
| Number the phases by their position in the step | Fails for an inner loop whose length varies, and for a cycle of several steps. |
| Observe two whole cycles with no prediction | A correct prediction causes no fault, so only this sees the true sequence. It costs 2,000 slow steps for a diagnostic in every thousandth. |
| **Continue as after the longest earlier match, and correct the record** | Chosen. Predicted copies enter the sequence. A fault right after a release joins two copies, and a write right after a push removes one. |

A needless push that causes no error stays in the cycle. If it is the one that is left unmapped as a check, a part of the cycle is learned again: in fewer
than 10 of 300 random cycles. Growing the checks' distance fourfold was tried, and wasted 238 pushes after 100 useful ones.

On real processes a tenth of the halos of short phases were still fetched, although the simulator and a model of the timing converged. The guess was the stride
prefetch, but one field showed it too. The node read a task's phase after it had woken the task, which by then might have ended that phase. Reading it first left at most 0.1% after a few hundred steps.

Ownership is requested at a task's first fault in a phase, for all pages that are due in it. The end of the previous phase would be too early, since the last writer may
still be in it. A page that two nodes write in one phase is not predicted: no order of the two is known, and each must have it once. So rows that are no multiple of a page stay slow.

## Page tables

The node can remove a client's entry only by freeing the frame. So the task now unmaps and protects its own halos, from a queue in shared memory, and confirms it.
[An earlier entry](neighbor-synchronization.md#what-remains) rejected that because the node cannot verify it. But it already relies on libfloe for the lease and for discards. Only revocations are
delegated, never grants: a task that is stopped and serves a request late loses access, and gains none.

- A confirmation counts only if the node has not touched that entry since the request.
- A client that has disconnected may still map a page, unknown to the node. So a frame is kept only if it has been freed once since the last client left.
- Released runs no longer share a hole punch across the gaps between them, since they usually need none.

## Measurements

No target is confirmed. These are single runs on 8 cores of a virtual machine that was compiling on all of its 32, with a load average of 70 to 110 and stolen time.
MPI's step of Jacobi 1024 took 9 times as long as on a quiet machine, and it varied more than fivefold between runs, so the ratios show at most a direction.
The changes were not timed one by one. All results were equal to MPI's.

| ms a step; ratio to MPI over TCP | MPI | Before, 8 nodes | Now, 8 nodes | Now, 2 nodes of 4 tasks | Target |
|---|---|---|---|---|---|
| `layers` | 50.9 | 152.6; 0.33 | 110.3; **0.46: missed** | 61.4; 0.83 | 0.6 |
| Jacobi 1024 | 1.49 | 7.04; 0.21 | 2.57; 0.58 | 1.10; 1.34 | 0.55 |

`substeps` and unbound Jacobi 4096 have no usable comparison. A node's processor time for a step fell from 33 to 24 ms in `layers`, and from 0.30 to 0.26 ms in Jacobi 1024,
although only the new build ran under `perf`. With 50 substeps it is 35 ms.

| Samples of `layers` on 8 nodes | Share |
|---|---|
| The model | 39% |
| The node's own code and libc | 24%, of which 7 points pack and unpack its page table |
| The node in the kernel: sockets, `pread` and `pwrite` | 19% |
| The task in the kernel: its revocations, faults and yields | 9% |
| The page table threads | 6% |
| The cipher | 2% |

## The floor, and the second round

These are from 8 cores of a Xeon virtual machine whose other 24 were compiling. MPI's own speed varied by 30% between series, and once twentyfold, so each
comparison is of two to four alternating runs of `bench/speed.py`'s cases, with `--no-balance` and equal results.

A halo page takes four page table calls (protect, unprotect, map and unmap), a minor fault, since the kernel leaves an unprotected entry read-only, two copies,
the cipher and TCP. The floor is the model's own time and those calls, as profiled.

| An inner core's step | `layers`, ms: before | After | Jacobi 1024, us |
|---|---|---|---|
| The model, with its revocations in Jacobi | 17.1 | 14.1 | 150 to 175 |
| The task's revocations and faults | 3.0 | 2.0 | |
| The page table thread | 1.1 | 1.0 | 12 |
| The node in the kernel, copies and the cipher | 5.8 | 3.4 | 55 |
| The node's own code | 11.0 | 5.2 | 65 |
| Waiting, and etcd | 8.0 | 5.2 | 85 |
| The floor: the first four rows; its ratio to MPI's step | | 20.5; 0.9 | 230; 0.85 |

The model's time differs because the host's load did. "After" precedes the last change below.

| Change | Case | Without | With, steps/s |
|---|---|---|---|
| A node's load counts per core of its affinity | Jacobi 4096, 8 nodes on 8 cores with no binding | 74 to 91 | 153 to 161 |
| Blocks of halos stay unpacked | `layers`; `substeps` | 23.8; 16.2 | 27.8; 18.2 |
| Copies through `FrameView` | `layers`; Jacobi 1024 | 29.4; 2,452 | 31.0; 2,443 |
| A control link sends 2 MiB a turn | `layers` | 30.8 | 32.6 |

- Under `taskset`, nodes took the machine's idle cores for their own, and polled beside the tasks. The tasks were then preempted for a fifth
  of the time. Both columns of the first row force the load that a node would read on an idle machine.
- A higher constant limit of unpacked blocks would lengthen every stop point's scans. So the limit grows by the blocks that predicted moves have had to unpack.

| Rejected | Result |
|---|---|
| Each task locks a core's directory in sysfs, and returns to that core from another task's | 154 against 157 steps/s, once nodes no longer polled |
| One `process_madvise` for all of a task's released runs | 29.4 against 29.2 |
| The node polls while its task waits; the task spins with no yield, or sleeps | Jacobi 1024's best tenth of steps was 2,190 to 2,640 steps/s in all, and 2,620 by default |
| The node runs as SCHED_BATCH, and so serves both neighbours in one activation | Jacobi 1024 gained 4% in its median step, and nothing certain in its mean. Every remote fault would wait for a time slice. |
| Segments of 256 KiB | 32.2 against 32.6 |
| Grants that arrive while the task computes are mapped after the node's own sends | `layers` 30.4 against 28.2, `substeps` 19.2 against 17.4, Jacobi 1024 2,332 against 2,361. It is the best lead, but needs the node to know that it shares its task's core. |

Three alternating runs with default settings, at a load average of 90. The old nodes did not poll there either, so they lack the loss of an idle machine.

| Steps/s | MPI | Before | Now | Ratio; before | Target |
|---|---|---|---|---|---|
| `layers` | 39.6 (36.0 to 40.9) | 21.6 (20.2 to 22.5) | 28.2 (25.0 to 30.1) | 0.71; 0.54 | 0.6 |
| `layers-multicore` | 50.3 (48.4 to 53.9) | 36.1 (34.7 to 36.2) | 42.3 (41.2 to 43.1) | 0.84; 0.72 | 0.6 |
| `substeps` | 31.5 (30.0 to 36.4) | 14.1 (11.6 to 15.8) | 18.6 (17.9 to 19.6) | 0.59; 0.45 | 0.45 |
| Jacobi 1024 | 4,626 (4,620 to 5,039) | 2,382 (2,316 to 2,432) | 2,599 (2,365 to 2,648) | 0.56; 0.52. Other series: 0.48 to 0.54 | 0.55: **not confirmed** |
| Jacobi 4096, confined | 175 (160 to 182) | 160 (155 to 162) | 161 (158 to 163) | 0.92; 0.91 | 0.9 |
| The same with no binding | 173 (167 to 177) | 151 (128 to 153) | 140 (135 to 164) | 0.81; 0.87 | 0.9: **missed** |
| Not tuned for: `columns=2048 rows=128 levels=20 fields=6` | 52.0 (45.9 to 58.7) | 33.9 (30.9 to 34.9) | 36.5 (31.6 to 36.5) | 0.70; 0.65 | |
| Not tuned for: `rows=64 levels=50 fields=12` | 77.2 (67.0 to 78.2) | 19.8 (19.3 to 19.9) | 28.2 (26.9 to 28.8) | 0.37; 0.26 | |
| The two-dimensional ocean, 8 confined nodes, with `--no-balance` | 88.1 (82.2 to 88.2) | 62.4 (61.7 to 75.5) | 74.4 (73.0 to 74.4) | 0.84; 0.71 | 0.95: **missed** |

**What stands in the way.** In Jacobi 1024 the node runs three times a step with cold caches, for 60, 45 and 28 us, and its profile is flat: `send` 16%, the
hand-off to the page table thread 8%, `epoll_wait` 8%, `recv` 7% and `malloc` 5%. Only a task that sends and maps its halos by itself would avoid those activations.
In the two-dimensional ocean on 8 nodes the kernel has 84% of a core, against MPI's 88%, and the node has 4 to 6%. Its 16 nodes were not timed on 32 cores.

**The ocean's run of over 25 s** was probably no hang. Besides 6 s of steps, the case takes 1.4 s for the cluster, 3 s for the input and initialization, 3.5 s
for the output, and 7.6 s for MPI, whose speed varies twofold. 443 runs of 16 nodes on 6 cores, with ETOPO20 and 150 steps, took at most 4.3 s and gave one digest,
so a hang's rate there is below 0.7% with 95% confidence. Nodes probably did not poll in most of them, since the machine was loaded.

## The parts of the predictor

`barrier_predictor` learns from cycles in each page's accesses (`phase_sequence`) when to release and push a copy (`copy_patterns`), and which pages a task
will write in a phase (`transfer_patterns`). A task unmaps its released copies and protects its pushed pages as it ends the phase
(`ipc/revocation_queue`). The node does whatever the task has not confirmed.
