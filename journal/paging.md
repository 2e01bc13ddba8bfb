# Paging on large nodes

## Problem
A node allocated frames on its event loop, 128 pages a fault, and protected a client's pages on one thread. First touch ran at 0.2 of
anonymous memory, scattered first touch took a fault for each page, and a stop point stalled writers for 40 ms a GiB.

Floors on the 32-core virtual machine, in processor seconds a GB: a new frame 0.5, installing its entry 0.15, protection 0.015,
the kernel's own fault after an entry is unprotected 0.2 to 0.4. A fault through the node costs 50 to 90 us, mostly in waking threads.

## Design
[Writing ahead](../docs/internals/coherence.md#writing-ahead). Every change of a page table stays synchronous. Only the allocation
(UFFDIO_ZEROPAGE in a mapping of the node) and the background protection run on several threads.

## Results
`bench/paging.py`: 4 threads, 2 GiB, 5 nodes on 8 cores, alternating with the earlier code. The load average was 68 to 100. Compilers shared
those cores in the second and third runs. The first ran before the last two changes below, and all before the fix for linked arrays.

| | Before | After | Target |
|---|---|---|---|
| Sequential first touch, over anonymous memory | 0.20, 0.15, 0.22 | 0.35, 0.26, 0.27 | **0.6: missed** |
| The same in random order | | 0.14, 0.14, 0.33 | **0.6: missed** |
| The same with a stride of 1,000 pages | | 0.16, 0.24, 0.23 | **0.6: missed** |
| Stall at a stop point, ms/GiB | 40, 163, 71 | 16, 24, 28 | **15: missed** |
| Re-dirtying, GB/s | 1.2, 1.1, 1.2 | 3.0, 1.5, 3.5 | |
| Time lost to a checkpoint, over its duration | 0.58, 0.86, 0.74 | 0.49, 0.81, 0.60 | **0.2: missed** |

A later run, with that fix, gave 0.27, 0.19 and 0.23, a stall of 71 ms/GiB, 2.0 GB/s and 0.30. The earlier code's random first touch was 0.03,
with 256 MiB. With one thread and 1 GiB, sequential first touch was 0.75 GB/s against 0.76 before: no gain, at 0.71 and 0.84 of anonymous memory.
No run had a quiet machine. The checkpoint with little state was not measured again.

## What each change gained
One or two runs each, with 4 threads and 2 GiB.

| Change | Case | Before | After |
|---|---|---|---|
| Extended streams, with frames from the compute pool | Sequential first touch, GB/s | 1.0 | 2.1 to 2.4 |
| Extended streams | Re-dirtying, GB/s | 1.2 | 3.0 to 4.2 |
| Up to 8 threads for one client's protection | Stall, ms/GiB | 40 | 16 to 18 |
| No read-ahead for extensions, claims from packed runs, 512 unpacked blocks | The event loop's seconds in a sequential first touch | 0.36 to 0.41 | 0.23 to 0.28 |
| The same, and a claim of the whole chunk with a rate test for the node | Its seconds in a random; a transposed first touch | 2.6; 3.2 | 0.68; 0.57 |

## What failed
- **Filling a chunk only for a thread whose faults follow within 250 us.** That interval includes the queue at the event loop, so it
  failed just when several threads faulted. And a writer with a long stride never claimed its chunks. The rate is now the node's.
- **Reclaiming only the filled pages.** Chunks with 9 to 11 written pages kept their prepared frames. A simulator test found it.
- **Counting a thread's first fault as a return.** Two simulator tests write each page from a new thread, so 40 pages filled each chunk.
  One freeze then took 23 s instead of under 15, and one on nearly full disks failed. A freeze soon after a sparse, random
  initialization still flushes the filled pages, within the dirty limit.
- **Following links beyond an eighth of the stream.** By reading: the eighth passed the end of an array, and the next array's links continued it.
- **2 MiB frames** are not built. A tmpfs with `huge=advise` from `fsopen` and `fsmount` needs no setting, and gave huge pages through
  a temporary mapping. But:
  - The kernel cannot split a huge frame to which a pipe refers, and zeroes the punched part instead. Taking pages from a hung client
    would have to splice the whole frame, and this machine refuses a pipe of 2 MiB. A client's MADV_HUGEPAGE could make any chunk huge.
  - Huge pages were no faster here: 0.61 GB/s from one thread, and 0.65 for anonymous ones, against 3.2 for small anonymous pages.
    The likely cause is that the balloon driver reports free huge pages to the host.
  - `fsopen` needs CAP_SYS_ADMIN, or a user namespace.

## A checkpoint of the three-dimensional model
`bench/ocean_checkpoint.py`: 3.8 GB, with 4 tasks and the node on 4 cores of a Xeon that compilers shared only through its memory.
Each cell is the model's loss in a first and a second checkpoint of about 8 s, over that duration.

| Code | Step, s | First | Second |
|---|---|---|---|
| Before; two runs | 1.5 to 1.7 | 0.47, 0.53 | 0.39, 0.38 |
| The two changes below, a faster model and a leaner flush | 0.9 | 0.34 | 0.28 |
| Also cheaper encodings, and a model that faults in address order; two runs | 0.9 | 0.21, 0.25 | 0.21, 0.25, 0.24 (a third) |
| The same with `--memory 4900`, which holds two thirds of the images | 0.9 | 0.76 | 0.72 |
| The same, and images evict nothing from a node with few clean pages | 0.9 | 0.55 | 0.50 |

The changes of the second and third rows were not timed alone. The target of 0.2 is **missed**.

A profile by time showed where the 12.5 lost core seconds of the first row went:

| Cause | Core seconds | Change |
|---|---|---|
| Tasks waited for faults on the discarded level. They write 120 short streams a row, and the event loop cleared each run with pwrite. | 5 idle, 1.8 of the loop | A fault maps up to 5 chunks, which the compute pool has cleared through a mapping. |
| Compression | 3.9 | [Cheaper encodings while tasks run](data-path.md) |
| Copy-on-write. The ghost exchange writes the captured level, so all of it is copied at once. | 0.9, of which 0.7 for new memory | Images and the cut cache share discardable arenas that are kept. |
| The kernel's faults after unprotecting, and the discard's unmapping | 0.9 | None |

New memory was cheap here. On machines whose host takes free pages back it cost 3 to 7 s a GB, which now only a first checkpoint pays.
Images are bounded by `memory`: beyond it writers wait for the flush. That shortage no longer starts the writeback of half of the memory.
[Compressing images at once](compressed-images.md) came later.

Floors on the Xeon, in processor seconds a GB with 4 threads (`pread` is the copy of an image):

| Operation | Cost | Operation | Cost |
|---|---|---|---|
| Rewriting | 0.20 | `pread` into new; into kept memory | 0.50; 0.36 |
| The same after unprotecting | 0.49 | Streaming stores from a mapping, with its setup | 0.32 |
| Protecting, or unprotecting | 0.04 | Zeros by pwrite, which spins on the inode | 0.71 |
| MADV_POPULATE_WRITE in the client, in place of the faults | 0.23 | Zeros through a temporary mapping | 0.25 |
| Dropping the entries; installing them | 0.18; 0.07 | A new frame; new anonymous memory | 0.62; 0.54 |

So no way around the kernel's fault for each page saves more than 0.06 of its 0.29.

## Scattered first touch
The event loop and the page table's thread were busy throughout, for 1.3 s, and the stores took 0.1 s. Filling at 4 written pages in place of 12,
after 1,024 rapid returns, took random order from 0.31 and 0.35 of anonymous memory to 0.53 and 0.46, and the stride from 0.43 and 0.35 to 0.46 and 0.47.
The price is that a sparse initialization fills its chunks from a density of 0.8%, until they are reclaimed.

## 2 MiB frames by MADV_COLLAPSE
Measured with a prototype, and not built. It works on a memfd whatever `shmem_enabled` says, but:

- It refuses a chunk with holes while a client's userfaultfd covers it (EBUSY). Allocating small frames first and collapsing them costs 1.12 s a GB, against 0.62.
- A client never gets a 2 MiB entry: UFFDIO_CONTINUE installs small ones, and a collapse in the registered mapping fails (EINVAL). Rewriting stayed at 0.19 s a GB, and re-dirtying at 0.45.
- Protection fell from 0.039 to 0.013 s a GB, and unmapping from 0.18 to 0.02. That saves 0.03 s a GB in a checkpoint, or 0.19 with a discard.
- The node could no longer take pages from a hung client, as above.

## What remains
`bench/paging.py`, three runs alternating with the code before those changes:

| | Before | After | Target |
|---|---|---|---|
| Sequential first touch, over anonymous memory | 0.74 to 0.86 | 0.72 to 0.79 | 0.6 |
| In random order | 0.33 to 0.37 | 0.49 to 0.53 | **0.6: missed** |
| With a stride | 0.37 to 0.41 | 0.44 to 0.53 | **0.6: missed** |
| The continuous writer's loss in a first checkpoint; six runs | 0.25 to 0.35 | 0.27 to 0.41 | **0.2: missed** |
| In a later one, of 1.1 to 1.25 s | 0.30 to 0.38 | 0.38 to 0.42 | **0.2: missed** |
| With 128 MiB, in checkpoints of 0.15 s; two runs of two | 0.35 to 0.43 | 0.33 to 0.46 | **0.1: missed** |

Kept memory gained that writer nothing here, and its later checkpoint cost 0.45 s against 0.38 to 0.45, for an unknown reason.

- The continuous writer's first pass is bound by the processors. In it, all 8 cores spent 2.85 s: 0.95 on images, 0.6 on the kernel's faults, 0.6 on the flush,
  0.37 on the stores and 0.3 in the node's bookkeeping. Its pages compress so well that the disks are no limit, and re-dirtying
  alone, at 6.7 GB/s, would cost 0.2 of so short a checkpoint. Copying everything during the stop, with no protection,
  would avoid the faults, but nothing else stops a plain client's threads.
- In a scattered first touch, the loop's 0.4 s and the installs' 0.2 s are serial. Installs in the background were designed and not built: a client has one
  worker, so its next fault would wait for them, and each hole punch and each other client's timeout would have to wait too.
- One pass with a short stride still takes an allocation and an ioctl for each page.
