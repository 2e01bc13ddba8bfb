# The size of the page table

A node had an array of 64 entries of 24 bytes for each block that it touched. When 16 nodes wrote random pages of one region, every
node had every block, and the heaps were 11% of the region. The target is 1%.

## Options

| Option | Verdict |
|---|---|
| A hash map or tree by page | Not built: 40 bytes or more a page misses the target for dense regions, and callers hold references across insertions. |
| Smaller blocks | Not built: 16 nodes touch most blocks of any useful size. |
| Arrays for the blocks in use, and runs for the others | Built. No caller changed, since packing is a callback of its own. |

A run is 12 bytes, because it names its stripe by an index into a table. A page that a node gave away leaves a hint of its
owner, so hints would grow with the whole region on every node. They are all discarded when they exceed a quarter of the other runs.

## Measurements

`bench/metadata.py`, in percent of the region. One run each, unless there are two figures.

| Step | Interleaved, 2 GiB | Scattered, 8 GiB | Dense, 8 GiB |
|---|---|---|---|
| Before | 11.1 | 1.21 | 0.957 |
| Runs in one vector for each 512 pages; LRU lists linked by 32-bit keys; no separate set of owned pages | 1.87, 1.96 | 0.793 | |
| The same with glibc's thread cache disabled, as an experiment | 1.24 | | |
| One vector for each 4,096 pages, and a pool for the LRU lists' nodes | 1.35, 1.39 | 0.772 | 0.315 |

The wrong guess was that allocated bytes are what counts. heaptrack found 1.02 MB a node, or 0.76%: 438 kB of runs, 289 kB of
fragment checksums and index, 128 kB of LRU list and 79 kB of directory. The rest is fragmentation. Small, long-lived allocations
get recycled addresses from all over a heap that peaks at 84 MB, and each keeps a page that `malloc_trim` cannot return.

## Costs

A microbenchmark of a table of 2 GiB, in processor time:

| | Before | Dense | Every page its own run |
|---|---|---|---|
| Access to a random page | 0.2 µs | 0.8 µs | 2.8 µs |
| Scan of all entries, as in a capture | 0.6 ms | 5 ms | 7.7 ms; 26 ms when unchanged blocks were encoded again |

In `bench/memory.py` the new code's functions are under 0.5% of a node's samples for sequential reads and writes. Its figures varied
by 30% between runs on the busy machine. The median read miss was 54 to 111 µs, against 68 to 107 before, in 7 alternating runs. Its
p99 was higher in 6 of them, perhaps because 128 blocks are packed at once. In the interleaved writes, the LRU lists are about 4% of a
node's samples.

## Open

- Interleaved pages miss the target, also on 8 GiB (1.11%). The fragments' checksum vectors are the largest remaining cause of fragmentation.
- A capture unpacks every block, which adds 2 ms for each dense GiB of the node to the writers' stall, and up to 13 ms for a
  fragmented one. It could read the runs.
