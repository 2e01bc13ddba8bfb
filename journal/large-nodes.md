# Large nodes

## Problem
A node must answer within 250 ms at any stop point, restore or detach, with 32 GiB of writable pages. It protected all of a client's
pages in one ioctl, at about 25 ms a GiB. After 200 ms that counted as a hung client, and the event loop copied every frame.
Truncating the memfd, and each scan of the page table, also took one turn of the event loop.

`bench/large_node.py` at 36616be: 5 nodes on one 32-core machine, load average 3 to 8, one run each. The longest delay, in ms:

| Pages | Freeze | Restore | Detach | Other |
|---|---|---|---|---|
| 32 GiB, 1 client | 24,797 | 2,350 | | 14 when the client is killed |
| 32 GiB, 64 clients | 2,694 | 3,102 | | |
| 4 GiB, every third page | 1,624 | 753 | 1,932 | |
| 8 GiB | | | 269, with a job of 4 tasks | 1,471 when the region is deleted |

## Design
[Slices](../docs/internals/coherence.md#large-nodes), and a background pass of the clients' threads before them. That pass only
lowers the kernel's permissions, so a cut's correctness rests on the synchronous slices alone.

Rejected by reasoning, and not measured:
- Clearing `is_writable` before the kernel's entries. Every reader of that bit would take a page for protected while stores still reach it.
- Only slicing the synchronous call. Each worker runs on the event loop's core, so 64 clients would take as long as one.
- Letting a worker post its completion. Its descriptor table is its own, so the event loop polls every 0.5 ms.
- A fixed yield after each slice. A flush keeps the loop busy, so 1,024 yields could lengthen the stop by a second.

The simulator's costs for each page are 100 ns to protect, from the figure above, and 300 ns to free, from the restores. The 20 ns
for an entry is an estimate.

## Results
The same benchmark, built with -O1, with the disks on a tmpfs, at load averages of 83 to 139 on the 32 cores, one run each. The longest
delay in ms, and in parentheses the most processor time that the event loop used in one delay:

| Pages | Freeze | Restore | Detach | Deletion |
|---|---|---|---|---|
| 32 GiB, 1 client | 17 (5) | 11 (11) | 38 (33) | |
| 32 GiB, 64 clients | 43 (4) | 24 (15) | 113 (101) | |
| 8 GiB, every third page, with manifests on the event loop | 950 (924) | 1,092 (1,086) | 698 (688) | 571 (569) |
| 8 GiB, every third page | 55 (31) | 183 (170) | 32 (30) | 137 (136) |

The first two rows, except the 113, precede the move of manifests to the compute pool. Slices alone did not suffice for scattered pages: stack samples
showed the sort in `pack_extents`, the decoding, and the checksums of `verify_manifests`. The simulator charges nothing for those.
It did find that freeing scattered frames run by run unpacked and packed a block for each page.

## What remains
With 32 GiB of scattered pages, the last row suggests that a restore and a deletion exceed 250 ms. That was not measured.
- A deletion erases its entries in one turn: `LargeNode.KeepsAnsweringDuringADeletion/1` is an expected failure.
- The end of a generation destroys the page table in one turn, and an abandoned capture visits every run.
- A home handles one slice from each sender, however many senders there are.

## The reader that got no answer after a power-on
Not reproduced, and not diagnosed. On 36616be, at load averages near 100: 73 runs of the original case, and 42 runs of 6 power-ons with 12
readers each, which start while the dropped node rejoins. In the simulator, with slices: 264 seeds of `ReaderAfterPowerOn`, which pauses
nodes for up to 1.5 s. The original rate was 2 in 174, so 73 clean runs of that case exclude little.
