# Compressing images at once

The images of a bulk writer now [take another path](memory-of-a-checkpoint.md), with any `memory`.

## Problem

A checkpoint of 28 s cost [the 2 TB run](where-the-time-goes.md) 19 s. On 16 machines, one step stalled for 13 s in a checkpoint of 14 s.
Their samples show the tasks waiting for pages for 5 s or more, while the node used 2 cores and the available memory fell by only 1.1 GB.
The ghost exchange writes every page of the captured time level, so all of it needs [images](paging.md#a-checkpoint-of-the-three-dimensional-model) at once.
Those take new memory, which these machines supply at 140 to 360 MB/s a thread. With 2 TB, the state and its images also about filled `memory`.

## Design

After the first 32 MiB, a stripe of images is copied into a reused block, compressed with the fast effort, and moved into an arena. Its other frames are
released, and the store later writes those blocks unchanged. At most 128 MiB wait for the codec, and 8 stripes stay raw after one that did not compress.

The first version did so with any `memory`, and the next section measures it. Now it happens [only if memory is short](#only-if-memory-is-short).

## Results

`ocean_checkpoint.py --tasks 3 --directory /dev/shm`: 3.8 GB, with the tasks and their node on 3 cores, and two checkpoints of 8 to 9.5 s in each run.
The Xeon's other cores were compiling, and an undisturbed step varied from 1.15 to 1.95 s. So the slowest step says more than the loss.
New memory cost only 0.17 s a GB here, so **the gain on machines with slow memory is not measured.**

| `memory` over the state | Code; checkpoints | Slowest step, s | Loss over the duration | The node's peak private memory, MiB |
|---|---|---|---|---|
| 1.35 | Before; 4 | 5.6 to 6.6 | 0.60 to 0.75 | 1,494 to 1,513, the limit |
| | After; 2 | 3.2, 3.5 | 0.25, 0.28 | 1,059, 1,235 |
| 1.5 | Before; 6 | 2.7 to 4.6 | 0.18 to 0.48 | 2,015 to 2,098 |
| | After; 4 | 3.3 to 3.7 | 0.28 to 0.45 | 1,181 to 1,463 |

With ample and cheap memory it gains no time, and the target of 0.2 is **missed**.

The price shows in `paging.py`, whose writer leaves 4 of 8 cores idle, and whose pages need the slow filter. The codec's work moves into the first pass.

| Four checkpoints each, alternated | Duration, s | Loss, s | Slowest pass, s | Peak memory, MiB |
|---|---|---|---|---|
| Raw images, no arenas | 2.9 to 3.3 | 0.70 to 1.77 | 0.61 to 0.84 | 1,790 |
| Raw images in arenas | 2.8 to 3.6 | 0.05 to 1.56 | 0.59 to 0.98 | 1,860 to 1,890 |
| Compressed images | 1.7 to 2.5 | 0.95 to 1.91 | 0.89 to 1.38 | 550 to 690 |

So its ratio rises to 0.56 to 0.76, partly since the checkpoint is shorter.

The arenas were suspected of having raised that ratio from 0.14 to 0.26. The first two rows show no difference, but the noise is larger than that one:
two runs of one build gave 0.02 and 0.37, because the script compared all passes with a single reference pass. It now takes the median of 7. The older commit was not timed.

## Only if memory is short

With ample memory on an idle EPYC, compression raised the loss of `paging.py` from 0.41 and 0.34 s to 0.60 s, and its ratio from 0.26 and 0.34 to 0.74 and 0.78.
`ocean_checkpoint.py` lost 0.25 with and without it. On 16 machines no gain was visible: a checkpoint of 13 to 14 s still cost 9 to 12 s.

So a node compresses images only if its other frames, and a raw image of every captured page that is not yet durable, would exceed 7/8 of `memory`.
That is known at the first image, and compression does not change it. Otherwise the images stay raw, and do not affect the choice of effort.

On 8 cores of the Xeon, whose other cores were busy. The rule was not timed on an idle machine.

| Case | Images are compressed | Duration, s | Loss, s | Loss over the duration |
|---|---|---|---|---|
| `paging.py`, `memory` 3 times the state; four checkpoints each, alternated | Always | 1.1 to 1.9 | 0.84 to 1.24 | 0.55 to 0.75 |
| | If memory is short | 2.5 to 3.0 | 0.94 to 1.35 | 0.38 to 0.51 |
| `ocean_checkpoint.py --tasks 3 --memory 4900`, 1.35 times; two each | Always | 8.9, 8.1 | 3.07, 2.62 | 0.35, 0.32 |
| | If memory is short | 8.9, 8.5 | 3.77, 0.29 | 0.42, 0.03 |

`paging.py` has the duration of raw images again. **Here its ratio fell only because the checkpoint is longer: the loss in seconds did not fall.**
The ocean model's node still compresses: its peak was 1,407 MB, against 1,366. Its two losses are noisy, since their reference steps took 1.31 and 1.64 s.

## What failed, or was not built

| Option | Outcome |
|---|---|
| Leaving the choice of effort as it was | The images' queue made the other stripes raw: 100 MB on each disk in place of 8. While images are compressed beside tasks, every stripe now gets the fast effort. |
| Touching the arenas before the first checkpoint | Not built. It moves the cost to the first steps, and must guess the size. |
| Returning the cut cache's stale arenas to the pool at each cut | Not built. By reading, only the fourth checkpoint needs no new memory, and this would make it the third. But groups pin their stripes in turn, so the first would evict the others'. |

## What stands in the way

A profile of the earlier code, for 1.9 GB. These 5.6 core seconds on 3 cores are 0.22 of a checkpoint of 8.6 s, with no wait at all.

| Part | Core seconds |
|---|---|
| Compute pool: copies 0.76, of which 0.35 for new memory; compression 0.63; the rest is mostly clearing the discarded level, parity and the cut cache | 2.6 |
| Event loop | 1.1 |
| The tasks' kernel time: a fault for each unprotected page, and the discard | About 1 |
| TLS threads; page tables | 0.65; 0.2 |

On machines with slow memory, the compressed size of the captured level is still new memory, first for the images and then for the cut cache.

Only a tenth of the seeds make an image, and the default ones compress none. With image stripes of 2 pages and no threshold, 400 seeds passed, of which 3 compressed one.

The freeze was not changed. `freeze_cpu.py --dirty 2048` on tmpfs took 2.7 to 3.1 CPU seconds a GB here in four runs, of which [tmpfs has 0.7](data-path.md#passes-over-a-byte).
