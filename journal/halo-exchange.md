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
