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

## Deletions, restores and lists of extents
Samples of the event loop during its longest delays, with 6 GiB in every third page, showed more than the deletion:

| Work in one turn | ms | Now |
|---|---|---|
| A sweep concatenated the extents of the page table and of the manifests | 159 | The compute pool does, as for a compaction, an export, an adoption and a publication. |
| A deletion visited every run four times | 146 | Each group of 4,096 entries has its counts, and is removed whole. |
| The estimate of the manifest's size reallocated its list during a restore | 80 | It only counts. The other lists reserve address space for every page. |
| A flush summed its extents, twice | 42 | The capture keeps the sum. |

Found by reading: an alarm during a deletion freed all remaining frames at once. An abandoned capture, the collection of unused stripes and
hints, the release of a laptop's copies and the search for suspected owners visited every entry. Writeback passed every block that a
capture of scattered pages had cleaned. The copy sets of pages with several readers were one hash table.

Rejected: erasing the entries in slices. A new region can take the same addresses once an alarm has preempted the deletion, so every
message handler and every scan would have to know of entries that no longer count.

With 12 GiB in every third page, the longest delays were then 58 ms in a freeze, 84 in a restore and 34 in a deletion, at a load average of 50.
The 84 ms were `malloc_trim`, which still runs on the event loop and takes time for the heap that was freed. 32 GiB of scattered pages were not run.
One turn still takes a step for each 64 pages of a deleted region (the sets of dirty pages), and for each 2 MiB of a directory that is reset.
A home handles one slice from each sender, however many senders there are.

## The reader that got no answer after a power-on
Its node had not restarted: see [H450](bugs/H450-connect-to-dead-process.md). The first guess was a race with the join that follows the
power-on. 42 runs of 6 power-ons with 12 readers each, and 264 seeds of `ReaderAfterPowerOn`, could not find it, since they had no strace.
Reading every wait of a connect, an open and a fault found no lost wake-up. Keeping the processes of a failed run answered it in minutes.

## One node with 64 tasks
`bench/large_node.py --job --clients 64`, one run each, on 16 cores at load averages of 50 to 110. Every 64th page is not zero.

| State; `memory` | Operation | Seconds | Longest delay, ms |
|---|---|---|---|
| 64 GiB; 80 GiB | First touch | 63 | |
| | Freeze | 29 | 22 |
| | Power-on; two steps | 6.3; 46 | |
| | The node's death, with a timeout of 10 s; two steps on the other four | 17; 23 | |
| 52 GiB; 64 GiB | Checkpoint, with the writers waiting for frames | 70 | **579** |
| | Detach | 52 | 89 |

The machine had no room for a checkpoint of 64 GiB. With 8 GiB on 8 idle cores, first touch, freeze and reload each ran at 3.3 to 3.9 GB/s, so these times
are mostly those of the load or of new memory; they were not separated.

The long delay came from 64 faults in one turn, each of which maps and copies several MiB. Faults now yield every 2 ms, and the requests that a stop point
has delayed after every eighth. With 5 GiB, two runs each, the longest delay was 361 and 365 ms, 166 and 171 with the first change, and 55 and 47 with both.

## What each kind of sliced work guarantees

| Work | Rule while it runs |
|---|---|
| Write protection at a stop point | No write fault is resolved, and the capture waits. |
| Capture | Each slice takes the owner table and the directory of its chunks at one instant. It fails if the stop point ends first. |
| A detach or a drop | Each home has at most one slice in flight. |
| Write protection at a client's exit | The client's locks stay held, and other protections cover that client too. |
| Freeing memory at the end of a generation | The restore's ownership check, and any lease, wait. |
| Freeing the frames of a deleted region | The reply to any stop waits. A new region at the same addresses frees the rest at once. |
