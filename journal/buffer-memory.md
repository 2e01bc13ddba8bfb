# The peak of a node's buffers

## Problem
`test_space_of_four_times_the_memory[4]` failed once: a node with `--memory 16MiB` peaked at 81.6 MiB, and 80 are documented.

`/proc/ID/smaps` near the peak showed 27 to 29 MiB of mapped files, 8 to 16 of heap, 21 to 34 of `BlockCache` blocks, and 1 of stacks and other
anonymous memory. The cut cache had none. Counters in the block cache showed at most 13 to 16 MiB in use at one time. Each size class kept
its own peak for 2 to 4 s, under a limit of 256 MiB whatever `memory` was. Stripe sizes follow the measured rates and the compression ratio, so
the number of classes varied from run to run.

## Decision
Once the used and the cached blocks total `memory`, a new block first unmaps as many cached bytes of other sizes. The total is then about
the larger of `memory` and the peak in use. Nothing changes for a node that stays below that limit.

A lower limit on the cached bytes alone was not built: it would also unmap blocks that a steady flush reuses.

## Results
The highest `VmHWM` of the nodes after the test's workload, in MiB, on a shared 32-core machine:

| | Before | After | Limit |
|---|---|---|---|
| 4 nodes, 8 exclusive cores | 65.7 to 82.5; 2 of 8 runs over the limit | 62.2 to 67.5; 14 runs | 80 |
| 4 nodes, load average 75 to 250 | 60.3 to 76.4; 38 runs | 58.7 to 69.6; 74 runs | 80 |
| 1 node, under load | 49.6 to 54.6; 3 runs | 46.8 to 50.1; 3 runs | 80 |
| 32 concurrent exports, under load | 56.3 to 78.1; 20 runs | 55.7 to 70.3; 20 runs | 96 |

On the exclusive cores the workload took 11.2 to 16.0 s before and 11.7 to 13.8 s after, in 8 alternating runs each.

## What remains
- The heap still varies from 7 to 24 MiB. Buffers under 256 KiB come from it, and it is trimmed every 2 s.
- One run had 25 MiB of blocks, so that many were in use. The cause is unknown. A holder's backlog may reach 32 MiB or 2 s of writes, whatever `memory` is.
- With `memory` above 256 MiB, the limit is higher than the documented size of the pages on their way to the disks. Such nodes were not measured.
