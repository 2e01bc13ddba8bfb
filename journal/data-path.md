# The data path at real rates

## Problem

With no limiters, a hot node's event loop saturated at 1.7 GB/s, and a freeze cost 6.6 to 10.9 CPU seconds a GB. On separate machines
with 150 MB/s disks it took 1.56 to 2.4 times the roofline. The targets were 3 GB/s each way, 3.5 CPU seconds, and 1.15 to 1.3.

## The compute pool

Functions own their inputs and return a value, so no protocol state is shared between threads. The simulator runs each after a random delay.

A copy of frames cannot own its input. Having coherence await each copy would have added a transient state to the page protocol. Instead
any conflicting call on `FrameFile` first completes the copy, on its own thread if the pool has not started it.

## Disks

The simulator's times are over the roofline, for 12.5 GB on 16 nodes with links of 340 MB/s. A sync of 40 ms models 250 operations a second.

| `store_benchmark` | 8 ms sync | 40 ms sync |
|---|---|---|
| Batches of 12 syncs' time, a target latency of 2 batches, a 64 MiB window | 1.136 | 1.250 |
| A 256 MiB window, as nodes with 8 GiB for frames have | 1.123 | 1.247 |
| From there, only: a small writer keeps a window that has grown | 1.125 | 1.250 |
| That, and a target latency up to 25% longer for a writer that is behind | 1.109 | 1.228 |
| From the second row, only: a target of 3 batches | 1.123 | 1.240 |
| That, and batches of 24 syncs' time | 1.088 | 1.227, with 34 rewritten stripes |
| Chosen: 24 syncs, 2.5 batches, 20% longer, and stragglers get two batches | 1.086 | 1.197 |

A trace of the 40 ms case showed 0.8 s at the end in which the disks were nearly idle, which led to the rule for writers that are behind.
The rewritten stripes were healthy holders whose long batch had just begun.

What failed: batches of 24 syncs on every disk. A 3 MB/s disk then reported a slowdown too late for its test, and a real even freeze took 4.63 s
against f58a96d's 4.54. Disks under 50 MB/s keep 12. And a reserve of two large segments left no space on a file system that another program had filled.

Not built: writing a batch during the previous sync, since recovery relies on only the last batch being torn; and preallocated segments, whose
unwritten extents still need a journal commit at each sync.

On 16 separate machines, with only the first row's changes and the pool, 24.6 GB took 13.6 s, 1.06 times the roofline, against 16.2 s. That is one run each.

## Filling frames

GB/s into a fresh memfd, in blocks of 2 MiB, on a saturated machine:

| Threads | 1 | 4 | 8 |
|---|---|---|---|
| `pwrite` | 1.5 to 1.7 | 1.1 to 1.2 | 1.1 |
| `mmap`, populate, `memcpy`, `munmap` | 0.8 | 0.7 | 0.8 |
| `UFFDIO_COPY`, a mapping for each block | 1.2 | 1.7 | 1.7 |
| `UFFDIO_COPY`, a lasting mapping | 1.1 to 1.3 | 2.6 to 2.8 | 3.0 to 3.5 |

The first design ran `pwrite` on the pool, which the inode's lock makes slower than one thread. A lone write still uses it.

## Processor time

`bench/freeze_cpu.py`: 4 GiB on 12 nodes, one shared disk of about 1.2 GB/s, and a load average of 70 to 100 on 32 cores. The versions were
alternated, twice each. f58a96d is a release build, and the others are at -O2 with the control plane at -O0.

| One hot node, 8 clients | f58a96d | Pool | And huge pages |
|---|---|---|---|
| Freeze, GB/s | 0.94, 0.96 | 0.93, 0.88 | 1.31, 1.10 |
| Its event loop, CPU s/GB | 0.65, 0.70 | 0.17, 0.18 | 0.15, 0.18 |
| All nodes, CPU s/GB | 5.9, 6.0 | 6.0, 6.6 | 6.2, 6.8 |
| Read, GB/s | 0.73, 0.58 | 0.73, 0.68 | 0.75, 0.77 |
| Its event loop, CPU s/GB | 0.74, 0.98 | 0.62, 0.68 | 0.51, 0.57 |
| **Every node writes** | | | |
| Freeze, all nodes, CPU s/GB | 4.0, 4.1 | 4.4, 4.4 | 4.3, 5.8 |
| Read, GB/s | 1.55, 1.46 | 1.45, 1.36 | 2.56, 2.38 |

So the event loop is no longer the limit of a freeze, but **the total did not fall**. Removing the copy before each disk write was expected to
show, and the pool's wake-ups and the attempts to compress cancel it. On a saturated machine nodes never poll. On an idle one the loop used to poll between
fragments, and no longer does; these runs cannot show that gain. A profile of the hot freeze, 7.6 CPU seconds a GB under `perf`:

| Part | CPU s/GB |
|---|---|
| AES-GCM and TLS | 1.9 |
| `send` and `recv` | 1.3 |
| First touch of buffers, which a longer flush amortizes | 0.8 |
| Wake-ups and `epoll` | 0.7 |
| Copies, nearly all on the TLS threads | 0.4 |
| `pread` of the frames | 0.4 |
| Checksums and parity | 0.4 |
| Disk writes and syncs | 0.2 |

A relay doubles the first two, and is the difference from the even case. It stays, since it raises the rate of a hot node's link by a quarter.

| Second design | Result |
|---|---|
| Keep the heap during a flush, in place of trimming it | Page faults fell from 6.3% to 3.2% of the profile. Replaced by the next. |
| Buffers in cached huge pages | No gain in processor time: disk I/O costs half as much, but first touches cost more in this virtual machine. Kept for the disk's higher rate. |
| OpenSSL 3.6, which uses VAES, in place of Debian 12's 3.0 | 5.5 to 4.9 for the hot node, and 4.0 to 3.8 when all write; one run each. It needs no change to Floe. |
| Kernel TLS | The test kernel lacks it. |
| A record layer of our own, which would save three copies | Not built: at most 0.4 s, for a hand-written part of TLS. |

## Records, relays and windows

The next targets were 2.0 CPU seconds a GB for a freeze, 4.5 GB/s from one node on 8 cores, and 2.4 CPU seconds for reading back. **All three are missed in these runs.**
They are `freeze_cpu.py --directory /dev/shm` on 8 cores that compilers also used, at a load average of 70 to 110. Equal runs differed by up to 40%, so
the shares of a profile say more than the totals, and the rates say nothing.

| CPU s/GB on all nodes, each run | Freeze, hot | Freeze, even | Read, hot | Read, even |
|---|---|---|---|---|
| Before | 6.8, 6.3 | 8.0 | 4.0, 4.5 | 6.6 |
| Only the records of `src/tls` | 6.5 | 4.9 | 3.2 | 5.4 |
| And the two rules below | 3.7, 3.2 | | 3.5, 3.5 | |
| With an earlier form of the window's rule | 4.3 | 4.7, 6.1, 6.6 | 4.3 | 5.3, 6.9, 6.5 |

The first and third rows' hot runs were alternated. A later alternation, at a load average of 60 to 70, compared d8cb1790, which also has that day's other changes:

| | Freeze, hot | Freeze, even | Read, hot | Read, even |
|---|---|---|---|---|
| Before | 5.1 | 3.5 | 4.0 | 3.1 |
| d8cb1790 | 10.6, 2.9 | 3.2, 2.9 | 8.1, 5.0 | 4.1, 4.3 |

Its first hot run is unexplained. Its reads are slower because they fill `store/stripe_cache`, whose first touches were 36% of an even read: 5.3, against 3.0 without that cache. Four hot nodes of 256 froze in 1.03 times the roofline, in one run.

**Records.** OpenSSL 3.0 has no VAES, and copies a record into its own buffer, into the BIO and out again. `src/tls` encrypts from a packet into the
socket's buffer, and decrypts from there into a packet, with libipsec-mb. A record for each fragment would leave TLS 1.3's format, whose records have at
most 16 KiB. It is not needed for that single pass, and standard records let a test exchange them with a real OpenSSL session. The key changes after
a fixed number of records, since a KeyUpdate message would be the only other type of record. libipsec-mb exists only for x86-64, so OpenSSL's
cipher remains for other processors.

**Relays.** A stripe that waited for a processor counted as waiting for the link. The time of its encoding is now left out. On loopback without a rate limit
no stripe is relayed, since all nodes share the limit, which is the processors. That took the hot freeze from 6.5 to 4.3, in one pair of runs. It gains nothing on separate
machines, where a relay still uses an idle node's processor to relieve the writer's link.

**Windows.** First touches of buffers were 17% of an even freeze, since every writer queued 400 ms of stripes. With fast syncs, many writers now keep
16 MiB or 50 ms each. The simulated queue of a writer fell from 50 to 10 MB, and that share to 12%. Over the roofline, `25gbe-nvme-even` went from 1.12 to 1.08,
`10gbe-ssd-even` from 1.03 to 1.02, and `10gbe-ssd-zipf` from 1.01 to 1.05. A lone writer keeps its window, since a busy machine's scheduling delays would otherwise limit its rate.

| What failed | Result |
|---|---|
| Fragments of 1 MiB, to halve the wake-ups | An even freeze took 5.8, 6.9 and 6.4 against 4.7, 6.1 and 6.6. `10gbe-hot1` went from 1.12 to 1.34 times its roofline, since its window then has 8 stripes. |
| A lasting mapping of the frames in place of `pread` | For each GiB, `pread` took 0.24 to 0.32 s. Populating and copying took 0.24 to 0.29, and unmapping 0.06 more. Only a mapping that is populated already is faster, at 0.16 to 0.19, and populating it would slow first touches by as much. |

| What remains, in % of a hot node's cluster | Freeze | Read |
|---|---|---|
| tmpfs, which a disk's DMA replaces | 20 | 8 |
| `send` and `recv` on loopback | 17 | 15 |
| AES-GCM | 12 | 10 |
| Copying from the frames; filling and mapping them | 9 | 26 |
| Checksums and parity | 4 | 2 |
| The event loops | 17 | 18 |

## Passes over a byte

These figures are from a Xeon (Emerald Rapids) virtual machine, with 8 cores that nothing else used, while compilers ran on the other 24. One of its cores reads
memory at only 7 GB/s, so **each pass over bytes that have left its cache costs 0.15 CPU seconds a GB, and a pass in the cache almost nothing**.

| Loop alone, CPU s/GB | In the cache | From memory |
|---|---|---|
| CRC32C | 0.02 | 0.145 |
| AES-GCM, encrypting; decrypting | 0.09 | 0.19; 0.24 |
| `pread` of frames, by the place of its destination | 0.19 | 0.29 |

| Change | Gain of it alone, in CPU s/GB of the profile |
|---|---|
| Parity and checksums together, one block of each fragment at a time | 0.31 to 0.19 in a loop. With columns of 16 KiB, 0.22. |
| The bulk lane checksums each page as it decrypts it. The CRC is linear, so a holder or reader applies the block's seed afterwards. | 0.12 for a freeze and for a read, and one hand-off for each fragment |
| Two attempts to compress a stripe that follows incompressible ones, in place of 11 | 0.13 |
| A load decodes and concatenates straight into the cut cache, whose arena has a lease for as long as that buffer exists | 0.25 |
| Fragments of 1 MiB | 0.1 to 0.2, in five pairs of runs, of which one showed a loss. On 150 MB/s disks `10gbe-ssd-even` went from 1.02 to 1.05 times its roofline, so they need disks of 260 to 520 MB/s. **Removed again** (2deb4bf8 has them): a rebuild then [stalled once](bugs/H611-rebuild-on-slowed-disks.md) on disks that had slowed. The figures of this round include their gain. |

`freeze_cpu.py`, 4 GiB on 12 nodes, three alternated runs each. All 12 nodes share the 8 cores.

| CPU s/GB on all nodes | Freeze before | After | Read before | After |
|---|---|---|---|---|
| ext4 with O_DIRECT, one hot node | 2.25 to 2.38 | 1.94 to 2.03 | 2.80 to 2.95 | 2.66 to 2.77 |
| tmpfs, one hot node | 2.71 to 2.90 | 2.48 to 2.68 | 3.23 to 3.55 | 2.92 to 3.01 |
| The hot node's part of that | 1.20 to 1.27 | 0.99 to 1.09 | 2.28 to 2.50 | 1.97 to 2.05 |
| tmpfs, every node writes | 3.04 to 3.09 | 2.63 to 2.71 | 3.07 to 3.19 | 2.86 to 3.39 |

The totals fell by about half of the sum of the gains in the profiles, which were taken at a higher load of the host. The target of 2.0 for a freeze is just met on a real file system,
and that of 2.4 for a read is missed. The hot freeze on tmpfs ran at 2.3 to 2.5 GB/s, since the holders took 60% of the cores. `--hot-cores 8` separates them on a larger machine.

| What stands in the way, CPU s/GB | Freeze | Read |
|---|---|---|
| tmpfs, which is mostly the allocation and accounting of its pages; ext4 | 0.70; 0.05 | 0.39; 0.04 |
| `send` and `recv`, of which 0.08 is this kernel's zeroing of socket buffers | 0.47 | 0.37 |
| AES-GCM | 0.41 | 0.36 |
| Copying from the frames; allocating, filling and mapping them in 4 KiB pages | 0.30 | 0.92 |
| Parity and checksums | 0.22 | 0.15 |
| The cut cache: its copy, and the kernel's zeroing | | 0.27 |
| Event loops, page tables, `malloc` and wake-ups, with no function above 0.05 | 0.62 | 0.79 |

| What failed, or was not built | Why |
|---|---|
| Parity with GFNI | 0.178 against ISA-L's 0.189. The loop waits for memory. |
| Prefetching between steps of 4 KiB of AES-GCM | The cipher fell from 0.44 to 0.33, and the prefetches took 0.08. |
| Encoding and encrypting straight from a temporary mapping of the frames | It takes 0.07 in place of 0.29. But the frames would have to stay unchanged until the stripe is durable. A store after a thaw, between the parity and the checksum of one block, would corrupt other pages of the stripe undetectably. |
| 8 threads for reads in place of 2 | One node on ext4: 2.09 and 1.34 GB/s against 1.98 and 2.06. `dd` reads 2.2. |
| `MSG_ZEROCOPY` | Loopback copies anyway, so it cannot be measured on one machine. |

On 16 separate machines with 150 MB/s disks, a freeze wrote 141 to 152 MB/s on each and sent 130, so neither relays nor the processor limited it.

## Open

- The store alone freezes 1,000 nodes with Zipf skew in 1.06 times the roofline (`store_benchmark 1000-zipf`). So the 1.5 of 1,000 processes on one machine
  has another cause, which was not profiled.

## Review of the record layer

A model that had not written it read `src/tls` and `TlsConnection`, and ran nothing. It checked that each direction has its own secret from the exporter, the labels of the key
schedule, the nonce, the key update, the constant-time comparison of tags, and that a failed record zeroes its plaintext and fails all later ones. It found no defect.
