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

Chosen: the node sends a discard notice, and the client's watchdog drops the entry 10 ms later
(`floe_open_region` does so at once). A thread that had not yet retried faults and is failed again. To fail a store to
a readable page, the node first empties the entry by saving the frame, punching it and writing it back.

The same notices bound the client's page tables. Above 1,024 chunks with no mapped page, the node clears their
write-protect markers and has the client discard them. Only kernels with CONFIG_PT_RECLAIM then free the tables; on
others they stay at 2 MiB for each GiB of addresses ever touched.

## Ending a client
A reset truncates the old memfd, which gives SIGBUS even to a stopped client. When the connection ends, the watchdog
maps an empty file over the space. It does not truncate the memfd, because the node may be alive and serving others.

## Memory calls of a client
The design assumed that a program only loads and stores. Outside checks showed three wrong guesses.
- "MADV_DONTNEED cannot fail." It stops with EINVAL at the first locked page, so after `mlock` the fence dropped
  nothing, and a dropped node's client read stale data. Poison on a locked page was permanent for the same reason. Both
  now use MADV_DONTNEED_LOCKED. If that fails too, the process is killed: a signal handler has no other safe way out,
  since `mprotect` stops at the first hole that `munmap` left. Revocation's fallback had that same gap.
- "The space is one virtual memory area." UFFDIO_CONTINUE fails with ENOENT across two, and the retry asked for the rest
  of the chunk again, for ever. The node now halves the length at ENOENT and doubles it at a success, which costs an
  unsplit mapping nothing.
- "Only the node frees frames." MADV_REMOVE punches the node's memfd through the client's mapping.

MADV_REMOVE, MADV_DOFORK, `mremap` and `remap_file_pages` cannot be made right, so they are refused. Options:

| Option | Outcome |
|---|---|
| F_SEAL_FUTURE_WRITE | Not tried for the frames: it refuses the node's own writes and punches. It now protects the lease. |
| UFFD_FEATURE_EVENT_REMOVE | Not tried: it only notifies, and would make the fence wait for a node that may be stopped. |
| `mseal`, or locking the space | Not tried: the first is permanent and needs Linux 6.10, the second needs `ulimit -l` of 32 TiB. |
| A seccomp filter (commit 92d9a91) | Passed the tests of each refusal. Removed: it needs no_new_privs, which disables `sudo` and `sendmail` in every child, and it outlives `exec`. |
| The [redirection of the C library](system-calls.md) | Chosen. It misses inline system calls. If one of those removes a frame, the node logs it and fails accesses to that page, and no longer aborts. |

## Huge pages for shmem
With `shmem_enabled=always`, pwrite and fallocate allocate 2 MiB for one page. Measured on a private tmpfs with
`huge=always`: 256 writes, each to a new chunk; CPU time for each write, median of three runs on a busy machine.

| Option | 1 page | Memory | 128 pages | Memory |
|---|---|---|---|---|
| No huge pages (a memfd), pwrite | 3.7 us | 1 MiB | 312 us | 128 MiB |
| pwrite | 107 us | 512 MiB | 98 us | 512 MiB |
| PR_SET_THP_DISABLE, pwrite | 99 us | 512 MiB | 97 us | 512 MiB |
| Populate a temporary MADV_NOHUGEPAGE mapping, then pwrite | 18 us | 1 MiB | 678 us | 128 MiB |

Only a fault can decline huge pages, and that is 2 to 5 times slower than a plain pwrite. The node therefore takes that path
only while `st_blksize` shows huge pages. It asks before each allocation (0.5 us), because the setting can change at any time.

## Strict overcommit
Under `vm.overcommit_memory=2` each frame is charged when it is allocated, and any process can exhaust the limit.
Reserving the node's memory limit in advance would cover the frames but not its heap or etcd's, so the node refuses to
start. If the kernel refuses a frame all the same, as after a later change of the setting, the node waits and retries. It
then counts as paused, and keeps its dirty pages. So it does for [most heap allocations](bugs/K36-refused-heap-allocation.md).

## Timeouts of a blocked client

These details were moved here from `docs/internals/architecture.md`, which defines the terms.

### Page table changes

An application that waits for a file server in `mmap` or `munmap` holds a kernel lock that changes of its page table need. The node
therefore makes those on one thread for each client. It waits for a short call for at most 200 ms, and gives up on a
background call that makes no progress for 1 s. After that it withdraws the client's access by
replacing the frames in the memfd, which costs the event loop a copy of them. The client's faults, and other clients' accesses to
pages that were being mapped for it, wait until the lock is free. So does the exit of the node's process.

## A client that holds its mmap lock

An application that waits for a file server in `mmap` or `munmap` holds a kernel lock that blocks changes of its page table. So the node
makes those changes on one thread for each client. If that thread is stuck, the node withdraws the client's access by replacing the frames
in the memfd. The client's faults, accesses to pages that were being mapped for it, and the node's exit wait until the lock is free.
