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

## Not done

- The simulator has no sockets. It draws the forwarded path with rings of 1 KiB, and `tests/test_exchange.py` closes, blocks and corrupts real sockets.
- `floe_neighbor_barrier`, and the barrier between the steps of a job without neighbours, still go through the nodes.
- A node holds three descriptors for each channel. An all-to-all exchange among hundreds of tasks of one node exhausts them, which fails the job.
