# First touch

## Problem

On [16 machines with a 2 ms round trip](separate-machines.md#a-round-trip-of-2-ms), `floe-ocean --refine 7` (1.9 GB a node)
took 60 s to initialize and 33 s for its first time step, with idle cores. Later steps take 0.19 s.

- A row's seven coefficient fields are written together. Each is a stream of 30 pages, whose window doubles from one page:
  about six round trips for each stream, and no stream lasts long enough to prefetch.
- The coefficients of land are never written. The first step read those pages, a few at a time, from their homes.
  The first guess, that writes after `floe_discard` were slow, was wrong: the step was as slow with no cut before it.
- Task 0 reads the result in the same interleaved way. That step had not ended after 45 s, for ETOPO5 unrefined.

## Options

| Option | Outcome |
|---|---|
| Longer windows for every fault | Not built. A window is made dirty, so it needs frames and credit, and it takes a neighbour's written pages. |
| The home gives a chunk to its first writer | Not built. One write to a header would take 511 pages, and each chunk would still wait for a round trip. |
| Claims: a request for untouched pages only, which the home may refuse | Chosen. A claimed page has no frame and no credit, and moves to another writer like any page. |
| Prefetch ahead of reads that ascend only roughly | Chosen, for the first pass over 2 MiB or more, so that halos are unaffected. |

Round trips of one thread over 64 MiB, in the simulator (`sim/first_touch_test.cc`):

| Pattern | Without claims | With claims |
|---|---|---|
| Sequential | 79 | 20 |
| Sequential, a read before each write | 141 | 34 |
| Eight interleaved streams of 32 pages | 945 | 45 |
| 4,096 random pages | 2,986 | 285 |

On the 16 machines, one run each:

| | Before | Claims | Claims and sweeps |
|---|---|---|---|
| Initialization | 60 s | 14 s | 16 s |
| First time step | 33 s | under 1.2 s | under 1.2 s |
| Output step, unrefined | over 45 s | | 9 s |

Nodes now fill about 80 to 200 MB/s each. On these virtual machines a plain `fallocate` of fresh memory gets 200 to 260 MB/s from one
thread (420 and 640 in two of six runs), and 590 to 930 MB/s from four. Frames are allocated on the event loop, so parallel allocation might gain up to three times
there. It [lost on one machine](remote-memory.md) at first, and [gained later](paging.md).

## What failed

- A laptop that had claimed pages could not be dropped after its written pages had moved on. Only homes claim now.
- In a region of one chunk, the first writer claimed every other task's pages. Nothing is claimed there now.
- The first interleaved test passed without claims, because its fields had a constant stride, which is prefetched.

## Passes that read first or skip pages

The three-dimensional floe-ocean took 53 s for its first step on 16 machines, with serial ownership transfers. It writes only the wet tracers at the start, and then
reads every page. The likely cause: a read made the home the owner, and a claim needed wholly owned and written chunks behind it.

- A node that writes a region now claims at reads of zero pages too, and skipped chunks do not end a pass.
- Claimed pages, and those that a home took, count as unused, so a wrong owner gives them up in bulk.
- After two chunks that are half used, frames are allocated ahead and each chunk is mapped whole. Unlike `ChunkFiller`'s, those pages are never reclaimed: the model
  writes zeros to land in every step, and would lose and regain them for ever. One chunk in 16 is left to faults, so a pass that turns sparse wastes at most 30 MiB.

| 4 nodes on one machine, ETOPO20, 41 levels, one run each | First step | Faults a node | Those that waited |
|---|---|---|---|
| 8 tasks: before | 0.81 s | | |
| The new claims | 0.72 s | 16,000 | 34 to 71 |
| With whole chunks | 0.32 s | 1,600 to 2,400 | 30 to 43 |
| 16 tasks, `--refine 2`, 1.2 ms added to each message: claims at writes only | 2.38 s | 60,000 | 75 to 291 |
| With all changes | 1.12 s | 6,000 | 74 to 332 |

The old code was not run with that delay, and the 53 s were not reproduced on one machine. `paging.py`'s first touches did not change. Starting `layers`, whose nodes
each write an eighth of every MiB, takes about 0.3 s longer: 2.5 s with the cluster's start.

## Open

Such pieces of a shared array still take about six transfers each.

A stream of writes to 64 MiB of zero pages that another writer had read took 215 round trips in the simulator, since it prefetched only claimed pages.
It now prefetches after a fault that took ownership, and needs 115, against 36 for untouched pages. After a node that only reads, it needs 103, and needed 107.
Each prefetch ends before the next begins, since a fault on a page that is already requested starts none.

Where nodes write alternate pages, one that runs ahead claims the pages of the others, which then take three hops in place of
two. That was not timed. The Promela model has no refused claim; the simulator's seeds reach it.
