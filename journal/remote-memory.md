# Remote misses, scans and transfers

## Problem
A random remote read took 127 to 148 us (target 35), and a scan, an import and an export were below 1 GB/s. Backward and
strided scans took one miss for each page: 0.012 and 0.014 GB/s on a loaded machine.

Unless a line says otherwise, the figures here are single runs of `bench/memory.py` (4 nodes, 256 MiB) on an idle
32-core virtual machine, with one change switched off at a time. Runs of the same code differ by 10 to 15%. The profiles
are from a machine with a load average of 50 to 200, where memory-bound code runs at about half speed.

## Each change by itself
| Change | Figure | Without | With |
|---|---|---|---|
| Guess the owner from the grants of the chunk | Miss p50, p99 | 153, 364 us | 110, 203 us |
| Prefetch 8 windows | Scan | 0.48 GB/s; 0.78 with 3 windows | 0.94 |
| Encrypt prefetched grants on worker threads | Scan | 0.60 GB/s | 0.94 |
| The same | Scan that writes | 0.58 GB/s | 0.51: no gain |
| Prefetch ownership and frames | First touch | 1.20 GB/s | 1.60 |
| The same | Scan that writes | 0.40 GB/s | 0.51; 0.68 with 3 windows |
| Export from memory | Export | 0.56 GB/s (the old code) | 0.90 |
| Blocks of 512 KiB instead of 2 MiB | Import, export | 0.75, 0.90 GB/s | 1.01, 1.43 |
| A heap that keeps 32 MiB | Scan, `floe_read`, import, export | 0.94, 0.53, 0.75, 0.90 GB/s | 1.05, 0.62, 0.92, 1.25 |
| The same, with the small blocks | Import, export | 1.01, 1.43 GB/s | 1.05, 1.48 |
| A socket buffer of 1 MiB, with 2 MiB blocks | Import, export | 0.86, 0.90 GB/s | 0.75, 0.90: no gain |

The final alternating runs (earlier-figures.md) did not confirm two of these: the miss's p50 and the rate of a 256 MiB
import are within the range of the old code. That range (116 to 148 us) also puts the 153 above in doubt.

The socket buffer stays only because the small blocks were measured with it. Blocks of 256 KiB were slower again (0.73 and
1.09 GB/s), as were 4 outstanding blocks instead of 8 for an import.

## The miss: missed
The system calls of a median miss, traced on the loaded machine, which doubles their cost. Both nodes shared one core.

| Start, us | Who | What |
|---|---|---|
| 0 | reader's node | read the fault (2 us), encode, encrypt, `send` (12) |
| 44 | owner | `recv` (2), decrypt, `pread` (4), encrypt, `send` (9) |
| 89 | reader's node | `recv` (2), decrypt, `pwrite` (7), UFFDIO_CONTINUE (24, mostly the interrupt to the thread's core) |
| 138 | thread | wakes, and faults again at 242 |

On the idle machine a miss through `floe_read`, whose caller polls, takes 67 us and one through a fault 110. So the
thread's sleep costs about 43 us. A test program, with a handler that polls and waits 20 us, measured the alternatives:

| The fault's round trip, less the 20 us | p50 | p99 | Of which UFFDIO_CONTINUE |
|---|---|---|---|
| As in Floe: the scheduler places both threads | 45 us | 99 us | 11 us |
| Pinned to two cores | 35 | 82 | 8 |
| A SCHED_IDLE thread follows the faulting thread and keeps its core awake | 25 | 82 | 11 |
| That, pinned | 19 | 58 | 9 |
| That, and the idle thread does the UFFDIO_WAKE, so no interrupt is sent | 13.5 | 59 | 2 |
| Both pinned to one core | 11.5 | 55 | 8 |

The best saves 32 us, which leaves about 78, so the target would still be missed: two trips
through TLS and loopback TCP cost more than 35 us on this machine. It would also spin one more thread for each faulting
one, and need a fallback for a starved SCHED_IDLE thread. Handling the miss in the thread itself (UFFD_FEATURE_SIGBUS)
would make system calls on region pointers fail with EFAULT.

Write-protecting a whole chunk at the owner on a read miss was rejected by reasoning: it saves one call for each miss, and
costs the owner 1.4 us for each page that it writes again.

A guess is made only for a node that has sent a grant in the last 20 ms, because a request to a dead node waits for it.
Repeating such a request through the home was rejected: the first may still be served later, and would add to the copy set
a node that has no copy, which an ownership grant without data relies on.

### Waking the thread on the node's core
The last row was then built, and two other designs. Each cell is p50 / p99 in microseconds, of three alternating runs on an
idle 32-core virtual machine (AMD family 26). The first three rows are a test program in which every handler polls.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Floor: a TLS round trip over loopback, with a page in the reply | 21 / 47 | 22 / 69 | 21 / 37 |
| Floor: a userfaultfd round trip, with `pwrite` and UFFDIO_CONTINUE | 23 / 146 | 28 / 70 | 28 / 81 |
| Floor: the first inside the second | 94 / 156 | 82 / 144 | 67 / 130 |
| Floe | 97 / 187 | 139 / 263 | 119 / 239 |
| The node narrows the thread's affinity to its own core, wakes it, and restores the mask | 82 / 177 | 103 / 231 | 85 / 165 |
| The same, without restoring the mask | 74 / 159 | 81 / 176 | 82 / 167 |
| A SCHED_IDLE thread follows the faulting thread and keeps its core awake | 99 / 201 | 127 / 233 | 115 / 200 |
| The owner write-protects the whole chunk | 107 / 195 | 123 / 239 | 99 / 190 |

The two bare round trips add up to 44 to 50 us, so no design that faults and uses TLS over TCP reaches 35 on this machine.
Together they cost more than their sum, probably because the thread's core halts during the longer wait.

Waking the thread on the node's core gains a quarter, but was rejected: the woken thread preempts the node before the mask
is restored. It saw a mask of one core after 2,364 of 5,000 misses. A thread that it started then, or an OpenMP runtime that
counted its cores, would keep that one core for good. The node would also queue behind a thread that goes on to compute. The
kernel has a wake-up on the current core (WF_CURRENT_CPU), but userfaultfd does not offer it. The other two gained nothing certain.

### On a Xeon
Three alternating runs on 8 cores, with the nodes made to poll as on an idle machine. The floor is a fault around a round trip of plain TCP, with no cipher and
no write protection.

| | p50, us | p99, us |
|---|---|---|
| Floor | 23.5 to 24.3 | 47 to 66 |
| Floe | 48 to 53 | 129 to 273 |

Of a miss of 56 us, the thread takes 4, the two event loops with the owner's write protection 44, and the page table thread with the wake-up 8. Nothing was changed.

## Hot pages
48 nodes on 8 cores used one page for 3 s, through a checkpoint. Nothing starved or failed, so nothing was changed.

| Each node | Misses of a thread | p50, ms | Longest, ms |
|---|---|---|---|
| Increments one word | 74 to 89 | 27 | 316 |
| One does, and 47 read it | 594 to 667 | 2.4 to 3.0 | 43 |
| Stores a word that spans two pages | 56 to 79 | 30 | 726 |

Writers queue at the home, which serves about 1,400 transfers a second there, and 2,400 on 8 nodes. `zipf.py --nodes 48 --pages 64 --write-fraction 0.5` has a p99 of 95 ms
with pointers, and every value is right. Under continuous checkpoints its clients' shares range from 0.3 to 6.3%, and the longest access takes 1.4 s.

## Scans
CPU seconds for each GiB, loaded, before the third lane: the owner's event loop spent 0.6 in `send`, 0.5 in AES-GCM
(OpenSSL 3.0 does 2.9 GB/s) and 0.45 in `pread`; the reader's 0.75 in `pwrite` and 0.5 in AES-GCM. The cipher was already
AES-128-GCM and the records already 16 KiB. Afterwards the sending worker had 1.4, the receiving one 1.0 and the reader's
event loop 1.6, of which `pwrite` was 1.0.

The bulk lane already had workers, but a stop point waits for open requests, which must not queue behind stripes. Hence a
third lane. Its grants are not ordered with the control lane. A reader discards one that an invalidation may have
overtaken, and asks again on the control lane. An owner uses the control lane if the reader may have a copy, since the
grant could otherwise overtake a push.

Frame reuse was not built. A new frame costs 0.45 to 0.6 s for each GB however it is made (`fallocate`, `pwrite`,
UFFDIO_COPY and UFFDIO_ZEROPAGE were all measured), but a scan, a first touch and an import have no old frame to reuse.
Skipping the `fallocate` before an import's `pwrite` would save only 0.04 of 0.55.

### The stages in parallel
A profile of a loaded machine gave these milliseconds for 512 MiB. A scan: 940 in the reader's event loop, of which `pwrite`
took 530, and 850 in the owner's one sending thread. An import: 1,090 in the event loop, of which `fallocate` took 420,
`recvmsg` 270 and `pwrite` 160. The first guess was that relieving the reader's event loop would suffice. That moved the import but
not the scan (0.80 to 0.93 GB/s, then 0.80 to 1.02), which the sending thread then limited.

Each change by itself, in GB/s, as three alternating runs of 256 MiB on an idle 32-core virtual machine. The first row and the
last are from other machines than the rest. Rows 2 to 5 have the other changes on, with 16 windows and up to a quarter prefetched.

| Change | Figure | Without | With |
|---|---|---|---|
| Allocate and write frames on a background thread (`FrameFile`) | Import | 1.00, 0.79, 0.78 | 1.27, 1.00, 1.09 |
| The same | Import | 1.06, 0.99, 1.06 | 1.24, 1.26, 1.28 |
| The same | Scan | 1.14, 1.04, 1.12 | 1.22, 1.18, 1.15 |
| The same | First touch | 1.49, 1.54, 1.36 | 1.34, 1.19, 1.20 |
| Two lanes for pages | Scan | 0.97, 1.01, 0.81 | 1.22, 1.18, 1.15 |
| Prefetch 16 windows instead of 8, both up to an eighth of what was read | Scan | 1.21, 1.14, 1.17 | 1.14, 1.10, 1.01 |
| Prefetch 16 windows, up to half of what was read instead of an eighth | Scan | 1.14, 1.10, 1.01 | 1.35, 1.20, 1.31 |
| Rejected: the background thread also zeroes new frames | First touch | | 1.05, 1.03, 1.08 |

The first touch lost because its allocations already overlapped with the thread's stores, so they are back on the event loop.
Half is prefetched only by a read of 2 MiB or more, since a write that overshoots takes a neighbour's pages. Half with 8 windows
was not measured with two lanes.

Writing to one memfd from two threads gains nothing, since `pwrite` holds the inode's lock. MADV_COLLAPSE of a nearly empty
chunk and then `pwrite` took 60 to 87 ms for 256 MiB, against 107 to 134 for `pwrite` alone. It was not built: it allocates
2 MiB for any part of a chunk, and every client has registered the file's holes with userfaultfd.

## Export from memory
The image of 256 MiB of dirty pages is coded, sent, written, read back and sent again. The new path validates instead:
every node write-protects the region and drops its watch when a page becomes writable. The first sketch had the exporting
node watch its own copies for invalidations. It was rejected because a copy can also be released at a barrier or
reassigned, and a missed case would export a mixture of instants. Requiring an unchanged record covers joins, departures
and deletions at once, at the price that a checkpoint during the export also sends it to the image.

## Zipf
No client starves. The worst tail is the pause of a node, and is inherent: a write waits for the paused reader's
acknowledgement, and in a closed loop every client soon makes such a write. The next is a checkpoint's stop point.

The first guess was write-protecting scattered pages one call at a time. One call now covers a chunk. That seemed to halve
the p99.9 on the loaded machine (45 to 22 ms), but gained nothing on the idle one (12 and 17 ms, then 14 and 15).

With 1 GiB of scattered pages on 3 nodes the stall was 70 to 160 ms, loaded. A profile showed scans of the whole page
table: listing the owned extents (5.8 ms for each checkpoint), the capture (2.7) and write protection (2.5). The ownership
checksum and write protection now use bitmaps. Most of the first figure remained, so it was not the checksum's, as
assumed; the sweep and the estimate of the manifest's size also list the extents. On the idle machine, in three runs
against 97a621e, that case's p99.9 fell from 15-17 to 12-13 ms and its longest stall from 31-47 to 31 ms. The 16-node case
did not improve, and its plain p99.9 was worse (15-20 ms, against 12-15).

## Open
- The final code has no run on an idle machine: those runs met a contended host, and timed out. The idle figures of scans and
  imports in earlier-figures.md are from variants that differ from it only in how new frames are zeroed or first allocated,
  and in the prefetch of short or writing scans. Its other idle figures predate the parallel stages.
- A miss, as above. A strided scan pays a request and a grant for each page.
- `floe_read` fetches 8 MiB, sends it and copies it, one after the other.
- A scan that writes is probably limited by the old owner's event loop, which also frees the frames.
- A checkpoint's stop takes three rounds of messages (stop, capture, resume), and the capture scans the whole table.
- The next limits are the owner's `pread` in a scan, and `fallocate` with `pwrite` in an import.
- An export of pages that other nodes own runs at the rate of a scan at best, and was not measured.
