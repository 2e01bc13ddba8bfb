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

## What remains
- One client's entries are installed by one thread while the event loop waits. With the loop's own work that bounds a node at about
  3.5 GB/s. A background UFFDIO_ZEROPAGE in the client's mapping would remove both that and the node's second mapping.
- In a copy-on-write pass the compute pool spent 1 to 2.4 s of 1.5 to 3.3 s clearing new huge buffers. Buffers are neither kept nor
  faulted in before the capture, which would take a step of the leader, or twice the memory between checkpoints.
- Unprotecting leaves a kernel fault for each page, which is most of re-dirtying. Only the client can drop the entries first.
- One pass with a short stride still takes an allocation and an ioctl for each page.
