# Mapping chunks for any order of access

## The problem

With 2 TB, full speed returned 314 s after a power-on, although the median machine had its frames after 19 s. The tasks took a fault for nearly every resident page, at
about 20,000 a second on a node. [The first fix](first-step-after-a-restore.md) needed a stream of 4 adjacent pages, but floe-ocean's ghost exchange touches one spot in each line,
2 or 3 pages apart. The simulator showed the same after a move, a checkpoint and a thaw, and in a first access.

## Options

| Option | Result |
|---|---|
| A prototype: any read of a preloaded page maps its chunk, and a write does if a neighbour is half writable | As fast on the stand-in. But by its rule one dense chunk makes a sparse writer dirty every later chunk, one read keeps a chunk from `UnusedPageMover`, and it serves only preloaded and moved pages. |
| Make pages writable on speculation, and clean those whose hash is unchanged | Rejected: a collision would lose a write. |
| Take the pages that the cut wrote as hot | Rejected: a first cut writes everything. |
| Predict strides in bytes | Not tried: it does not serve random or interleaved orders. |
| **Evidence from faults, for each client (`ChunkMapper`)** | Chosen. [The page protocol](../docs/internals/coherence.md#writing-ahead) has the rules. |

64 faults cost about as much processor time as the writeback of a chunk, so that is the threshold. It bounds both harms: a writer faults on at most an eighth of a
chunk's resident pages, and dirties at most eight times what it writes there. Streams and constant strides of 4 or more keep their exact predictors. Chunks next to dense ones need no
evidence, except for samples at doubling distances, which end the chain.

## Measurements

Faults a chunk of 512 pages, for a pass of reads and one of writes over 48 chunks, in the simulator (`sim/chunk_mapping_test.cc`); before → after. Most of what remains are the samples, which are rarer in a longer pass.

| | Stride of 2.47 pages | Descending, 2.5 | 32 interleaved fields | Random |
|---|---|---|---|---|
| Power-on, rollback or move | 414 → 20 | 409 → 21 | 609 → 14 | 1,024 → 67 |
| Power-on without a preload, or a lost node | 414 → 21 | 409 → 21 | 618 → 16 | 1,024 → 120 |
| After a checkpoint or a thaw | 207 → 10 | 204 → 10 | 303 → 7 | 512 → 63 |
| First access | 414 → 12 | 409 → 21 | 55 → 9 | 284 → 90 |

floe-ocean after a power-on: 10 local nodes, of which 2 hosts have 3 cores and 116 MB/s each, on a machine with a load of 23 to 155. Three runs of each build, alternately. The later build also has
[the preload's changes](reload-and-fresh-memory.md). The runs of the last two rows went on to their end, and each row's six digests were equal.

| Blocks | First step, s | Second step, s | A host's waits in the first step |
|---|---|---|---|
| 840 columns, 5.8 GB | 28.2 to 28.4 → 5.9 to 6.5 | 5.4 to 6.5 → 1.0 to 1.1 | 570,000 → 9,000 |
| 1,260 columns, 3.0 GB | 12.3 to 13.6 → 4.1 to 4.2 | 1.6 to 5.9 → 1.2 to 1.4 | 256,000 → 3,700 |
| A shape that the first fix served, 4.3 GB | **4.6 to 4.7 → 4.8 to 5.1** | 0.6 to 0.7 → 0.6 to 0.8 | 3,500 → 6,400 |

With 9.5 GB and a host lost, the first two steps took 19.5 and 2.0 s (one run; 66 and 12 s before), of which 12 s were the disks' time for the preload.
`bench/paging.py` is unchanged within its noise under a load of 200: random first touch 0.75 to 0.87 GB/s before and 0.67 to 0.87 after.

## Costs

- A writer of over an eighth of a chunk, in no stream and at no constant stride, may dirty all of it, now also after each checkpoint. So may one with a constant stride of 2 or 3.
  Sparser writers dirtied at most 1.34 times what they wrote.
- A pass over a quarter of the zero pages gives frames to all of them.
- A chunk that two tasks share counts as used by both. A halo's read beyond a block leaves its chunk to `UnusedPageMover`.

## What failed

- `restore_chunk_access` first excluded the mapper during a checkpoint. It skips pages that the checkpoint has already written, and chunk mapping leaves no links, so the first checkpoint after a restore
  cost 7.4 and 11.5 s, with 114,000 waits. With both it cost 2.2 s, on a smaller state.
- Writes were not mapped while any page was remembered as evicted for lack of credit. In the second rehearsal a host then faulted on each page for 6 s after its limit had risen.
- Scripted tests use a new thread for each store, and three with tight timing failed once those stores were mapped in chunks. A thread's first fault is now no evidence.

## What remains

- A host whose working set exceeds its dirty limit gets no chunks of written pages, since a random writer would dirty each again and again.
- A first access with a stride of over 4 pages that is not constant, as in blocks of over 2,000 columns, takes a fault for each page that it touches.
- A read and a later write of a page still cost one fault in the kernel, about 0.5 core seconds for each 2 GB.
