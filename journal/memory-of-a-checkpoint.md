# The memory of a checkpoint

## Problem

A checkpoint cost [the 2 TB run](where-the-time-goes.md) 26 s, and a rehearsal on 36 such machines 24 and 26 s. There the kernel's clearing of new huge pages was
13 to 17% of all samples on four machines: as much as the rest of the node's event loop and compute pool. Those machines return free pages to their host, so a new page costs 3 to 7 s a GB.

[Images were compressed](compressed-images.md) only if memory was short, after a raw copy, and stayed raw once 128 MiB waited for the codec. A model writes faster than
three cores compress, so most stayed raw. A fourth checkpoint still took new memory.

## Design

1. **Images of a bulk writer are compressed from the frames.** Once 32 MiB of images wait and recent stripes have compressed, `prepare_images` takes whole stripes of
   captured pages. One job of the compute pool reads them 256 KiB at a time and encodes them. It is an operation of the `FrameFile`, so nothing can change those frames meanwhile,
   and a write fault waits for it off the event loop. That is the only backpressure, and no raw copy exists. Pages that the writer never reaches are cleaned by their image.
2. **A host touches memory between checkpoints,** 32 MiB a second up to a quarter of its dirty bytes, into the pool of discardable memory. Images, the cut cache and a busy `BlockCache` take it.
   **This moves a cost and does not remove it.** It is free on a host that waits in each step. On the slowest host it lengthens 50 s of steps instead of the checkpoint.
3. **A large load stays out of the cut cache.** The price is that a rollback between a power-on and the next checkpoint reads the disks again.

## Results

The stand-in has 10 nodes on one EPYC, of which two hosts with 3 cores each capture 3.8 GB together. The first table has one run each, beside compilers, on a machine that also returns free pages.

| Core seconds in a checkpoint | All nodes: first; later ones | Of that, new memory: first; last |
|---|---|---|
| Before | 18.1; 14.1, 14.4, 13.3 | 5.9; 1.7 |
| With 1 alone | 15.4; 15.1, 12.4 | 2.5; 0.25 |
| With 1 and 2 | 11.7; 10.4 | Not profiled |
| The same with `memory` 1.36 times the state, as at 2 TB | 13.3; 11.4 | 1.35; 0.95 |

The sums include about 1.5 s for the benchmark's polling of the status. The next table has three alternated runs on an idle machine **that keeps its free pages, and there the gain is within the noise.**

| | Before | With 1 and 2 |
|---|---|---|
| Core seconds of all nodes, first checkpoint | 11.8, 12.9, 13.9 | 11.1, 14.0, 11.7 |
| The same, second | 11.0, 12.7, 10.8 | 9.6, 12.6, 10.8 |
| The slowest step of the first; the second, s. Others take 0.8 to 1.3. | 2.5, 2.6, 3.1; 2.4, 2.7, 2.3 | 2.6, 3.1, 2.5; 1.8, 2.5, 2.3 |
| A host with a quarter of its cores: its node's core seconds | 4.4, 6.2, 4.7 | 4.1, 4.8, 3.8 |
| Its slowest step, s. Others take 3. | 11.7, 17.2, 12.5 | 11.4, 13.8, 10.8 |
| The job's loss, s; **the target of 6 is missed** | 9.4, 15.0, 7.1 | 9.6, 11.0, 7.2 |

On 36 separate machines, a checkpoint then cost the job 9.5 and 10 s, and new memory had 1 to 2% of the samples. Those were other machines, and the build had also stopped
lowering dirty limits during a checkpoint, so the gain of these changes alone is not known there.

| Other cases, on a busy machine | Before | After |
|---|---|---|
| `paging.py --cases checkpoints`, three pairs: the loss in a first; a later checkpoint, s | 0.69, 1.17, 3.75; 0.73, 0.63, 1.51 | 0.72, 0.71, 1.90; 0.88, 0.67, 1.59 |
| Their durations, s | 1.8, 2.1, 4.9; 1.3, 1.2, 2.7 | 0.9, 0.9, 2.1; 1.0, 0.8, 1.8 |
| Change 3 alone: reading back in `freeze_cpu.py --dirty 3072`, core seconds a GB | 5.28, 5.02, 5.84 | 4.43, 3.55, 3.51 |

So with idle cores a later checkpoint costs `paging.py` 5 to 20% more, and its loss over the duration rises from 0.55 to 0.85, mostly because the checkpoint is shorter.
`ocean_checkpoint.py` gave no usable figure: at load averages of 80 to 170 its undisturbed step varied from 0.8 to 4.9 s, and its losses from -10 to 94 s.
Incompressible pages take the earlier path, since recent stripes have then not compressed.

## What failed, or was not built

| Option | Outcome |
|---|---|
| Compressing from a mapping of the frames, which was the plan | Reading a GB took 0.15 to 0.17 core seconds through a temporary mapping, against 0.19 to 0.27 with `pread`. Each `munmap` interrupts every core, which waits for one that the host has descheduled. Only a lasting mapping is much faster, at 0.06, and it would count all frames in the node's resident size. |
| The same fused path for the batches of a freeze | It keeps the `pread`, and would save about 0.1 s a GB. |
| A bounded queue of raw copies, with writers blocked in the coherence layer | By reasoning: it keeps a pass through memory, and a refused chunk costs the writer 8 more faults. |
| Touching memory with SCHED_IDLE | By reasoning: a starved thread that holds a lock of the address space would block the event loop. |
| Touching memory up to its limit | The first version did. By reading, resident pages that rise and fall would then unmap and touch an arena for ever, so it stops an eighth below. |
| Letting every new mapping of the `BlockCache` come from the pool | One occasional block would use up an arena every 4 s. |
| Taking work for each page off the event loop | Wrong guess: a host's loop takes 0.4 s a GB, and no function of Floe has more than 0.02 of that. |

## What stands in the way

A later checkpoint still takes about 2.7 core seconds a captured GB, against a limit of 1.2, and no part is large.

| Part | Core seconds a captured GB |
|---|---|
| TLS and TCP | 0.65 |
| Event loops, without the polling | 0.55 |
| Unmapping, clearing and mapping the discarded level | 0.45 |
| The kernel's fault for each unprotected page | 0.35 |
| Reading the frames; compression with its checksum and copy | 0.18; 0.22 |
| Parity, the cut cache and the disks | 0.2 |

On separate machines the tunnel takes about one more core for the whole flush. In a freeze of incompressible pages, of 3.6 core seconds a GB, tmpfs has 0.8, TCP 0.7, AES-GCM 0.45 and `pread` 0.25.
`codec_benchmark` compressed the three-dimensional ocean at 3.6 to 4.1 GB/s on this EPYC, and the thorough effort took 3.3 times as long for 2% of the size. Neither was changed.
