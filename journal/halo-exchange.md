# Halos as messages between tasks

## The problem

A three-dimensional halo is hundreds of pieces that are smaller than a page or unaligned to one. Read in place, a split-explicit model ran at 0.07 times
the speed of MPI over TCP, and an allreduce at 0.16. The floor for a message is MPI's: a pack, a `send`, a `recv` and an unpack. Encryption adds two passes at
about 14 GB/s. Every hop through a node adds two wake-ups on a core that a task is using.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| The path between nodes | Only through the nodes: 0.78 to 0.97 of MPI in a prototype. Only sockets: each task would need reconnection, relays and a rate limit of its own. | Both carry the same offsets of one stream. The sender's ring is shared with its node, which can forward it even after the task has exited. |
| Keys | A secret in the assignment, from which tasks derive keys. | A TLS handshake for each socket, and its exporter. No key is ever sent, and a new socket has a new one. |
| A call that only sends | A rendezvous. It deadlocks a ring that sends in one call and receives in the next. Fully eager: a message could cross a yield, and a move would lose it. | Eager within the step. The end of the step, or a yield, waits for the peer's header. |
| Sends that overlap receives | Undefined, as in MPI. The result would depend on the placement. | All sends are loaded first. That costs one more copy of what exceeds the ring. |
| Finished tasks and mismatches in a collective | A second implementation of those rules on channels. | A flag replaces the values, and all tasks repeat the collective through the nodes. |
| Collectives of jobs that read halos in place | Always direct. The nodes would not learn the phases from which they predict pages. | The same flag, for 8 to 512 collectives. |
| The end of a step between neighbours | No signal after an exchange. A task may rely on its neighbour's step having ended. | An empty record on the socket. So a step with one exchange sends two messages where MPI sends one. |

## Found while building it

- A signal from a node made the receiving node send its own. With tasks that no longer wait for those signals, that would have continued at every step.
- A node withholds the signal of one task until its other tasks have ended the step. A task that signals by itself never tells it, so that rule is off for such a job.
- The rounds of a job start again when its group is rolled back, so a channel is also named by the rollback's version.

- A waiting task yielded its core at each poll. On a machine with a load average of 80, that gave the core away for a time slice. A task with a core of its own now
  polls for 2 ms first. On 8 nodes there, one run each, in steps/s: Jacobi 1024 from 792 to 4,567, `small-tiles` from 42 to 323, and `substeps` from 8.2 to 30.
  A later run of the new code gave 1,963, 175 and 13, so the size of the gain is not known.

## Speed so far

`bench/exchange.py --runs 1`, with libfloe and the nodes built with -O1, while other work kept the load average of the 32 cores above 60. The results were equal.
Each figure is one run, and the same program varied by a factor of 2.5 between runs. So **no target has been shown to be met**, and nothing has been profiled.

| Case | 8 nodes, relative to MPI over TCP | 2 nodes of 4 tasks | Target |
|---|---|---|---|
| `layers` | 0.59 | 0.69 | 0.9 |
| `substeps` | 0.63 | 0.42 | 0.9 |
| `small-tiles` | 0.72 | 0.56 | |
| `jacobi-small` | 0.95 | 0.23 | 0.95 |
| `allreduce` | 0.70 | 0.54 | 1.0 |

The scheduler shares a busy core among sessions. With all ranks in one session, MPI was 3 to 12 times slower than Floe, which measured only that. Each rank now has a
session, which favours MPI on 2 nodes. The next step is a Release build on idle cores. The suspects are the second copy of sends above 512 KiB, the signal at the
end of each step, and the node, which polls on the task's core for 50 ms after each notification.

## The first profile

On a Xeon virtual machine, on 8 reserved cores while compilers ran on the others. Single runs vary by 10%, so most figures are per call, from a preloaded tracer.

| Case | Floe | MPI over TCP |
|---|---|---|
| Jacobi 1024, the exchange of 8 KiB with two peers; 5th percentile | 25 us, of which 7 are AES-GCM | 29 to 32 us |
| The same, from the end of a step to the next; 5th percentile | 22 us | 0 |
| The same, the kernel; median | 145 to 148 us | 151 to 152 us |
| floe-ocean at 1 degree, as shares of 8 cores: the kernel | 72% | 72% |
| Packing; encryption; system calls and polling; nodes and etcd | 4%; 2%; 16%; 3% | 6%; 0; 20%; 1% |

The space's small shared pages cost the kernel nothing here, since MPI's `malloc` has no huge pages either. What stands in the way of short steps is the signal
at the end of each: a `sendmsg` on loopback takes 8 to 12 us. No message can carry it, because a task may read its neighbour's pages or files before its next exchange.

| Change | Gain alone | Kept |
|---|---|---|
| `sendmsg` and `recvmsg` without libfloe's interception or its seccomp filters, and inlining | 229 (195 to 281) to 245 (226 to 268) steps/s of 100 exchanges: within the noise | Yes |
| No spinning if the node has more tasks than cores. It was 16% of the profile. | 27.9 to 30.5 steps/s: 64 tasks on 8 nodes of one core | Yes |
| Such a task sleeps at once if the node has several cores | 38 to 46 for floe-ocean, 35 to 41 for `layers`, 2,675 to 2,963 for Jacobi: 32 tasks on 8 cores | Yes |
| The same on one core | From 13% slower to 8% faster | No |
| Binding those 32 tasks to cores, 4 each | 38 to 53, 35 to 45, 2,675 to 3,924 | No. Uneven tasks would need a second balancer inside the node. It is the largest gain left. |
| `SCHED_BATCH` for them | From 6% slower to 15% faster | No |
| Declared neighbours in place of floe-ocean's barrier, as a bound for a barrier over channels | 71.9 (68.6 to 77.3) to 68.8 (64.9 to 74.9) | No |
| Nodes that do not poll | 71.9 to 68.3 (63.1 to 81.1) | No |
| A ring of 4 MiB, so that 1.2 MB needs no second copy | 40.0 to 39.9 | No, nor an overlap test that would save that copy |
| A ring of 32 KiB, which stays in the cache | 245 to 154, since each message is then acknowledged by another | No |

From each language, four periodic faces of a tile of 20 x 20 x 30 to the task itself (`bench/bindings/run.py`), in us, medians of 5:
C 6.4, C++ 7.8, Fortran 10.8 and Python 44.5; with kept transfers 5.9 to 8.1. A cache of the encoded views took their conversion in Python from 55 to 20 us.

After these changes, as medians and ranges of the ratios of 3 alternating runs, or 5 on one node, beside shared-memory MPI:

| Case | 8 nodes | 2 nodes of 4 tasks | 1 node | Target |
|---|---|---|---|---|
| floe-ocean, 1 degree, 300 steps (200 on 1 node) | 0.94 (0.91 to 1.01) | 0.96 (0.90 to 0.97) | 0.98 (0.77 to 1.07) | 0.9; 1.0 on 1 node |
| floe-ocean, 2 degrees, 15 levels; 5 runs | 0.86 (0.85 to 1.01) | | | |
| `layers` | 0.93 (0.82 to 0.98) | 1.08 (1.06 to 1.12) | | 0.9 |
| `layers-unaligned` | **0.86 (0.84 to 0.93): missed** | 1.02 (0.97 to 1.03) | | 0.9 |
| `substeps` | 0.92 (0.89 to 0.97) | 0.98 (0.98 to 1.07) | 1.02 (0.93 to 1.12) | 0.9; 1.0 |
| `sums` | 0.94 (0.89 to 0.95) | 1.08 (1.04 to 1.10) | | 0.9 |
| `small-tiles` | 0.93 (0.92 to 0.97) | 1.36 (1.35 to 1.39) | 1.05 (0.99 to 1.51) | |
| `jacobi` | 1.00 (0.91 to 1.01) | **0.87 (0.80 to 0.92): missed**, not profiled | | 0.95 |
| `jacobi-small` | **0.85 (0.84 to 0.87): missed** | 1.03 (0.94 to 1.03) | **0.97 (0.88 to 1.05): missed** | 0.95; 1.0 |
| `allreduce` | 1.04 (0.97 to 1.25) | 2.15 (1.96 to 2.16) | | 1.0 |

The release before them had 0.93 (0.91 to 0.93) for the first cell on the Xeon, at 35 steps/s where it now has 73. So most of the difference from the EPYC's 0.79 is
the machine's, and the kernel's gain is both twins'.

## The profile on an idle EPYC

The machine is a virtual Zen 3 (family 25), with 8 nodes of one core. One program's speed varies by up to a factor of 2 between runs, in Floe more than in MPI.
The guest cannot see why; the host's placement of the virtual cores is the suspect. So a gain under 10% shows in a profile, but not in a rate.

| Share of 8 cores in `perf`, one run each: Floe; MPI | floe-ocean, with its initialization | `layers-unaligned` | `substeps` |
|---|---|---|---|
| The kernel | 55; 64 | 53; 66 | 54; 62 |
| Asleep | 9.5; 0 | 11; 0 | 11; 0 |
| AES-GCM | 3.3; 0 | 6.5; 0 | 6.3; 0 |
| Packing | 3.8; 5.6 | 4.8; 5.3 | 3.0; 3.3 |
| Nodes and etcd, which were also up, and idle, during MPI's run | 5.2; 1.4 | 2.6; 1.4 | 2.5; 2.2 |

The kernel took as many samples in the space as in `malloc`'s memory, within 5%, so page size and first touch are not the gap.
The tasks slept because a new `PollingPolicy` assumes long waits, and needed 45 waits of over 2 ms to learn otherwise.

The rates are medians and ranges in steps/s, of 5 to 10 alternating runs. `wide` and `narrow` are the layered model with 2 rows a task, and so nearly only exchanges:
of 864 KB and of 12 KB with each of two peers.

| Change | Gain alone | Kept |
|---|---|---|
| A task with its own core polls from its first wait | Asleep: 14% to 0 in `layers-unaligned`, 2% to 0 in floe-ocean. With the next row: 68 (58 to 89) to 76 (73 to 91), and 80 (71 to 98) to 84 (73 to 101). None in `substeps`. | Yes |
| A poll that copies bytes does not count as preempted | A wrong guess at the cause: still 12% asleep. It may matter for halos of many MB, which were not timed. | No |
| Polling for 50 ms, whatever the mean wait | Over both rows above: 76 to 77, and 84 (73 to 101) to 93 (71 to 103). The profiles are equal. | No: a job with long waits would spin in each. |
| floe-ocean declares its neighbours, and has no barrier | 92 (81 to 101) to 92 (76 to 104). At 2 degrees and 15 levels, 416 (374 to 445) to 465 (462 to 486), where MPI has 520. | No: a mid-step cut would interrupt a `--restartable` job. |
| Records of 60 or 252 KiB, not 64 | `wide`: 264 to 268 and 270 | No |
| A ring of 2 MiB | `wide`: 264 to 281, but MPI went from 432 to 466 in that series | No |
| `poll` before `recvmsg`, which takes the socket's lock | `narrow`: 131 to 134, and 180 to 181. `allreduce`: 20,190 to 18,600. | No |
| `pause` between polls | `narrow`: 131 to 134 | No |
| Prefetching 8 or 24 strided pieces ahead | Packing, over the kernel's samples: 6.1% to 5.9% and 5.6% | No |

Afterwards, from `speed.py` and `exchange.py`. A ratio is that of the medians. The ocean had 7 and 5 runs, and the others 5 and 3.

| Case | 8 nodes: Floe; MPI | Ratio | 2 nodes: Floe; MPI | Ratio | Target |
|---|---|---|---|---|---|
| floe-ocean | 69 (57 to 89); 74 (70 to 92) | 0.94 | 80 (74 to 89); 86 (71 to 93) | 0.93 | 0.9 |
| `layers-unaligned` | 77 (56 to 79); 80 (65 to 87) | 0.96 | 62 (42 to 76); 68 (47 to 76) | 0.92 | 0.9 |
| `substeps` | 28 (28 to 30); 33 (30 to 36) | **0.85** | 37 (26 to 40); 32 (32 to 34) | 1.15 | 0.9 |
| `sums` | 32 (23 to 35); 39 (27 to 41) | **0.83** | 28 (27 to 34); 30 (30 to 33) | 0.91 | 0.9 |
| `jacobi` | 154 (135 to 214); 177 (160 to 233) | **0.87** | 159 (126 to 171); 154 (142 to 188) | 1.03 | 0.95 |
| `jacobi-small` | 4,504 (3,792 to 5,849); 6,707 (5,166 to 6,964) | **0.67** | 5,844 (5,650 to 6,431); 5,931 (5,885 to 6,079) | 0.99 | 0.95 |

Other series on 8 nodes, with variants that did not sleep either, gave 0.82 to 0.93 for floe-ocean, 0.89 to 0.91 for `layers-unaligned` and 0.73 for `substeps`.
So floe-ocean is at about 0.9, and not reliably above it. What stands in the way:

- **The cipher.** libipsec-mb 1.3 uses VAES for GCM only with AVX-512. Here it runs its `avx_gen4` code, at about 3.3 GB/s by the profile. That is 15 of the 16 us by
  which an exchange of `narrow` is slower than MPI's 60, and 1.0 of the 1.5 ms for `wide`.
- **floe-ocean's barrier.** From the last task's end of a step to the last start of the next takes 340 to 400 us of 9 to 12 ms, and 250 to 280 us of 2.2 ms at 2 degrees.
  With all tasks as neighbours it took 90 to 120 us. A barrier over channels needs a home that stops a job by a step limit, and still knows that a mid-step cut is within one step. It was not built.
- **The signal between neighbours** takes 25 us of the 160 of a step of `jacobi-small`. With one exchange in a step, it also makes a task wait for its neighbours' neighbours.
- **No spare core.** On the Xeon, during floe-ocean, a node took 1.1% of its task's core, the job's home 2.8%, and each of 5 etcd members 1.5 to 2.4%.

## Cycles

A task that has waited 700 ms for a peer's call publishes a label (`sync/cycle_detector`), which travels with the progress that a stall already fetches. A detector
at the job's home would have needed a consistent snapshot. The label of the lowest task does not work: one from an earlier wait circulates for ever and hides the cycle.

An edge must be certain, or a slow job would fail. Whether a send fits in the ring depended on late acknowledgements. So a call now waits for its match exactly if
it receives, or if its unmatched bytes exceed three quarters of the ring.

## Simulated sockets

`TaskSocketFabric` carries whole records, with resets, silence, corruption and capacities of 1 to 1,000 records. In its first run 4 of 150 seeds hung. A call waited for
its socket to drain, though the peer had the bytes from its node, had withdrawn the forwarding, and was in another call. A ring that sends in one call and receives in
the next hung too, if the sockets' buffers were smaller than the messages. A socket that has been blocked since a stall now holds up no call.

## Not done

- `floe_neighbor_barrier`, and the barrier between the steps of a job without neighbours, still go through the nodes.
- A node holds three descriptors for each channel. An all-to-all exchange among hundreds of tasks of one node exhausts them, which fails the job.
- A wait of over 100 ms turns on forwarding, so up to a ring of the next message travels twice.
- The tasks' sockets have no priority over a flush. The Xeon's kernel has no `netem`, so no change was timed at a long round trip.

## When a channel falls back to the nodes

A byte stays in the sender's ring until it is acknowledged, and the receiver asks for forwarding while its socket is absent or late. So a
broken socket loses nothing. The answer has the peer's progress, which reveals mismatched calls or a deadlock (`sync/cycle_detector`).

If a task has left the step, the calls differ, or the job moves pages between nodes, all tasks repeat a direct collective through the nodes
(`sync/direct_collective`).
