# What each call costs beside its peer

## The problem

The earlier benchmarks time the halos of a few models. This survey looked for the worst ratio to Open MPI or to a plain process among calls and shapes that nobody had
tuned to, through each interface.

"Idle" is a 32-core AMD EPYC virtual machine (Linux, ext4 without a journal, glibc 2.36) with alternating runs. "Loaded" is a like machine at a load average of 20 to 90,
where one figure varies by a factor of 2. Times are in microseconds unless stated.

## The survey

Single loaded runs of throwaway programs, at f4d6f811, the worst first. The last column is 3ba315a6.

| Case | Peer | Floe | Ratio | Earlier |
|---|---|---|---|---|
| An empty Python step, one task; C has 3.7 | 0.3 | 124 | | 117 |
| A Python step that opens a file and keeps it open | 35 | 3,224 | 92 | 2,958 |
| A write of 80 bytes to a file | 1.2 | 47 | 40 | 40 |
| Open, append and close | 4.4 | 115 | 26 | 102 |
| A write and a read of a pipe | 0.9 | 16 | 18 | 17 |
| Overwriting 64 MiB, ms | 12 | 95 | 8 | 109 |
| Creating a file, with the undo log in memory | 46 | 320 | 7 | 251 |
| Exchanging 16 MB with two peers, on one node; on four; ms | 15; 36 | 38; 77 | 2.5; 2.2 | |
| `floe import` of 1 GiB, beside `cp` in memory, s | 0.9 | 4.3 | 5 | 3.9 |
| An empty step on four nodes, beside `MPI_Barrier` | 32 | 130 | 4 | |
| Opening, reading and closing a file | 3.4 | 13 | 4 | 12 |
| An allreduce of 8 MB, on one node; on four; ms | 6; 14 | 20; 22 | 3.3; 1.5 | |
| An allreduce of 8 MiB from Fortran, beside C, ms | 3.2 | 8.7 | 2.7 | |
| `floe_barrier` or an allreduce of 1 to 3,000 values, on four nodes | 29 to 92 | 29 to 89 | 1.0 | |
| Exchanging 8 bytes to 8 KB, on one node or four | 0.9 to 40 | 1.1 to 40 | 0.7 to 1.1 | |
| An uncontended process-shared mutex | 0.010 | 0.010 | 1.0 | 0.010 |
| 1,000 strided values, on one node; on four | 42; 50 | 6; 46 | 0.14; 0.9 | |
| A job that does nothing, beside `mpirun`, s | 0.26 | 0.13 | 0.5 | |

`floe_connect` takes 12 ms whatever the size of the heap. The search for a C++ stream's owner (L916) runs at the first flush, and took 0.5 to 0.8 s for 1 GB of small objects.

Two first figures were wrong. MPI seemed 5.5 times faster for large local messages, because the sender never rewrote its buffer, which therefore stayed in the
receiver's cache. `floe mpirun` seemed to take 0.8 s against 0.25, because only the plain `mpirun` had been told its transport, and so probed no others.
With equal options, idle, it takes 0.78 s against 0.45.

## Changes

`bench/calls.py`, idle: each of three runs. The changes were timed together, but no row depends on more than the changes that it names.

| Change | Case | Before | After |
|---|---|---|---|
| A Python step reads each descriptor's status once. It lists /proc/self/fd only if the known descriptors are not all that are open. | An empty step, 4 tasks on one node | 115, 143, 148 | 69, 42, 69 |
| A send that no receive overlaps goes straight from the caller's memory into the ring. That also saves memory of its size. | 16 MB, one node, ms | 23.6, 22.6, 26.3 | 16.3, 16.5, 17.2 |
| | Four nodes | 75, 70, 77 | 65, 45, 54 |
| The digest of a write runs over two halves at once | Overwriting 64 MB, on a node with one core, ms | 82, 70, 103 | 62, 60, 67 |
| A range of 2 MiB or more is digested on up to 4 threads | The same with four cores, from another series | | 30, 33, 33 |
| Both | Appending 8 MB, ms: one core, and then four | 6.3, 7.0, 5.8 | 5.8, 5.2, 5.4; 3.8, 3.7, 3.4 |
| One `readlink` for a descriptor, and no `ifstream` for its position | A write of 80 bytes | 56, 49, 50 | 41, 41, 50 |
| A new file's directory is opened with one call, and the mount table is read once for it | Creating a file, with the log in memory; loaded | 286, 326, 340 | 212, 202, 196 |
| A log that is synced often is padded with zeros, so that a sync changes no size | Creating a file, with the log on the disk | 760, 1,343, 1,481 | 1,060, 1,286, 1,460: **no gain** |
| | A model of that in Python, on ext4 with a journal on a loop device; loaded | 9,517, 5,485, 3,836 | 3,424, 3,895, 699 |
| The import's second read runs on 4 threads | 1 GiB, ms; `cp` takes 550 to 690 | 1,446, 1,392, 1,423 | 1,341, 1,248, 1,134 |
| Fortran reduces an array in place if its elements' addresses are adjacent | 8 MiB, ms, from `bench/bindings/run.py`; C++ takes 1.0 to 1.3 | 6.2, 6.0, 8.2 | 1.5, 1.1, 1.3 |

The threads of a digest gain only where cores are idle, as when one task writes the output of all. The overlap test compares each transfer's lowest and highest address,
so the interleaved columns of one array are still copied. The stream search also no longer walks a `std::set` for each word, which was 6% of its profile and was not timed.

## Unchanged

Three idle runs of `exchange.py --nodes 8` and `memory.py` at each commit. No change was aimed at these rows, except the import's.

| Case | 3ba315a6 | 73f0ca13 |
|---|---|---|
| `substeps`, speed over MPI's | 1.07, 0.88, 0.92 | 0.83, 0.71, 0.89 |
| The same in steps/s; MPI's own ranged from 28 to 39 | 29.5, 27.0, 27.1 | 32.6, 27.6, 29.7 |
| `sums` | 0.80, 0.95, 0.93 | 1.02, 1.05, 0.80 |
| `jacobi-small` | 0.76, 0.81, 0.83 | 0.75, 0.82, 0.70 |
| Remote read miss, p50 | 139, 151, 139 | 133, 138, 126 |
| Sequential remote read, GB/s | 0.85, 0.95, 0.95 | 0.94, 0.88, 0.92 |
| Import of 256 MiB, GB/s | 0.69, 0.69, 0.72 | 0.81, 0.79, 0.75 |
| Export | 1.33, 1.34, 1.13 | 1.47, 1.37, 1.31 |
| Four strided faces from Fortran; C takes 3.6 to 5.8 | 5.5, 5.6, 10.0 | 5.6, 8.4, 6.5 |
| The same from Python | 29, 45, 27 | 54, 27, 28 |

MPI saves, contended locks between nodes, file servers and Intel's processors were not measured.

## Rejected

| Option | Result |
|---|---|
| Copies between tasks in parts of 1 KiB on AMD, where glibc then avoids `rep movsb`, with two copies fewer in a direct collective (fe58873b) | Two threads with rings went from 1.4-2.1 to 2.4-5.2 GB/s. In Floe, idle, medians of 9: 800 KB on one node from 511 to 327, but on four from 2,330 to 2,865, and 8 KB from 45 to 51. 16 MB and the allreduces did not change beyond their ranges. |
| A digest with 128-bit tables | 3.2 to 4.3 GB/s, against 2.8 to 3.9 for two halves and 1.9 to 3.1 before. It needs 16 KiB of tables. |
| Remembering a descriptor's path between writes | Not built. It would save 2 of 12 calls, but miss that another process has renamed the directory. |
| Letting libfloe exempt writes to pipes | Not built. Another thread's `dup2` could make such a write reach a file unlogged. |
| Examining Python's descriptors only after an `open` audit event | Not built. A C library opens files without one. |

## What stands in the way

- **A small write is 20 times slower than a plain one.** A write that needs no log, as to /dev/null, already takes 15 us in the seccomp round trip and the lookup of its descriptor. The rest is its size, its position,
  its bytes and two records, each a system call. Only a log that the task's own process writes could avoid them.
- **A new file costs one `fdatasync`** (W756), which is about 1 ms of the 1.3 here. Without it, a power loss keeps files that no log names.
- **A large write takes 2 to 5 times as long:** the observer copies and digests the new bytes, and the old ones, at about 3 GB/s a core. Stored logs fix the digest's definition.
- **A step without neighbours on several nodes** ends in a barrier through the job's home: 141 to 171 us against 30 to 39 for `MPI_Barrier`. [Halo exchange](halo-exchange.md) says what a direct one needs.
- **An empty Python step** still takes 50 us, mostly for one `os.fstat` of each of the process's 10 descriptors. One that opens a file and keeps it searches all objects.
- **A large allreduce between nodes is 3 times slower.** It sends 64 KiB a round, by recursive doubling, and no stage overlaps the next. A reduce-scatter would need larger rounds and rings.
- **Large messages between nodes are twice as slow.** The cipher takes 18% of the profile, and so do the copies into and out of the rings, which make a broken socket harmless.
- **An import takes twice as long as `cp`.** The node's event loop receives every byte. `floe_read` still fetches, sends and copies one piece after the other, at about 1 GB/s.
