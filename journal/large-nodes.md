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
