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

Not tried:
- A higher `PageTable::kMaxUnpackedBlockCount`. It is 128, and this halo touches over 1,000 blocks a step, so each is unpacked and packed again every time.
- Copying through a mapping of the kept frames, which is [6 to 11 times faster](page-mapping.md#copying-frames) than `pwrite`.
- A node that polls while its task waits on the same core. The polling policy is unchanged.
