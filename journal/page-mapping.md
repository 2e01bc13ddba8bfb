# Page mapping

## Problem
Frames belong to the node, and several client processes map them. The node must grant and withdraw access for each
page and client without the client's cooperation, since a client can be stopped.

## Design
One sparse memfd for each generation, and a userfaultfd in each client with MISSING, MINOR and WP (the kernel's
interface for post-copy migration of shared memory). The node keeps two bitmaps for each client, mapped and writable.
They are upper bounds on the kernel's entries: a fault that they already allow means a dropped entry, which the node
installs again without involving coherence. `write_protect` calls the kernel only for writable runs.

## Copying frames
`page_mapping_benchmark`: one run, medians of 200, in microseconds. Linux 7.3, a shared 32-core virtual machine with a
load average of 20, so read them as ratios. The client is an idle thread of the same process; a running client adds a
TLB shootdown to `write_protect` and `free_frames`.

| Operation | 1 page | 16 pages | 512 pages |
|---|---|---|---|
| pwrite, new frames | 7.2 | 36.8 | 1345 |
| memcpy through a mapping, new frames | 6.7 | 63.7 | 2054 |
| pwrite, kept frames | 2.2 | 10.3 | 595 |
| memcpy, kept frames that are already mapped | 0.2 | 1.4 | 106 |
| pread | 1.3 | 5.7 | 199 |
| `map` | 4.3 | 12.4 | 322 |
| `write_protect` | 6.5 | 6.4 | 57 |
| `free_frames` | 14.0 | 32.6 | 645 |

A fault's round trip took 50 us and a one-byte `floe_read` 81 us, with both threads sleeping in between.

Chosen: pwrite and pread. Dropping a read copy frees its frame, so received pages land in new frames, where pwrite is
equal for one page and 1.5 to 1.7 times faster for runs. The node also needs no page tables. memcpy is 6 to 11 times
faster into kept frames: it becomes worth having if coherence keeps the frames of invalidated pages.

## Failing an access
UFFDIO_POISON raises a synchronous SIGBUS, but a poisoned entry reports no more faults, so the node would never learn
that the page is needed again. It also needs an empty entry. Options, rejected by reasoning and not measured:
- Send SIGBUS to the thread: a duplicate fault would signal it late, and a fault in a system call would never end.
- Overwrite the poison with a temporary frame and punch it: the client could read that frame's zeros.

Chosen: the node sends a discard notice, and the client's watchdog applies MADV_DONTNEED 10 ms later
(`floe_open_region` does so at once). A thread that had not yet retried faults and is failed again. To fail a store to
a readable page, the node first empties the entry by saving the frame, punching it and writing it back.

The same notices bound the client's page tables. Above 1,024 chunks with no mapped page, the node clears their
write-protect markers and has the client discard them. Only kernels with CONFIG_PT_RECLAIM then free the tables; on
others they stay at 2 MiB for each GiB of addresses ever touched.

## Ending a client
A reset truncates the old memfd, which gives SIGBUS even to a stopped client. When the connection ends, the watchdog
maps an empty file over the space. It does not truncate the memfd, because the node may be alive and serving others.
