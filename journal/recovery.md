# Recovery from a node's death

## The problem

On 16 machines with 85 GB, floe-ocean needed 125 s after the node timeout to regain its speed. Every survivor discarded its memory and read
its pages from the disks, beside the rebuild, although it had written those very stripes minutes before.

## Options

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What a survivor keeps | The stored blocks of its stripes. They are immutable, so the cache needs no invalidation. | The frames that equal the cut. A model rewrites nearly all of them, and clients of the old generation still map that memfd. Not built: it would save only the decoding of static pages. |
| Whose memory it is | The unused part of `memory`, marked with `MADV_FREE` and checksummed | Ordinary memory. The default limit is 3/4 of the RAM, so the cache could get a model with private memory killed. |
| The unit of eviction | Arenas of up to 32 MiB, which are reused | A mapping for each stripe. 64 GB would approach `vm.max_map_count`, and each cut would fault its memory in again. |
| Pages of tasks that shift to a neighbour | The new owner asks the writer that the stripe's id names. | A directory of cached copies |
| Pages of the lost node | Their adopters load them at once, as every node does its own. | Recording each task's working set in the cut. It would spare cold regions, but needs a new field and a stream for each task. |
| The rebuild | Unchanged: it gets 1/32 of a busy disk. | |

The preload starts with the jobs, and not before. It would otherwise lower the link rates that the restore measures.

## Measurements

`bench/recovery.py`: 16 nodes and 32 tasks with 2.4 GB on one machine, at a load average of 80 to 130, which changes a time by a factor of 3.
At 10 MB/s the disks read the cut in 3.9 s, and at 150 MB/s in 0.26 s. Each figure is one run, in seconds until full speed, after the node timeout.

| Event | Disks | Neither | Cache only | Cache and preload |
|---|---|---|---|---|
| Death | 10 MB/s | 11.95, 9.58, 11.07, 9.92 | 9.95 | 3.02, 2.70, 5.27 |
| Death | 150 MB/s | 4.00, 3.23 | | 7.11, 8.18, 8.50 |
| Death, both clusters at once | 150 MB/s | 4.33, 5.07, 2.31 | | 2.51, 5.84, 2.41 |
| Power-on | 10 MB/s | 6.32 | | 6.24, 5.97 |
| Power-on | 150 MB/s | 5.12 | | 5.62 |

The cache alone gained little. The probable cause is that the lost node's pages still came from one home after another. The preload alone was not measured.

With fast disks the processors are the limit, and nothing is gained. The second row even shows a loss. It did not recur when both clusters
ran at once under the same load, and their processor times were similar, but it is not explained.

A power-on takes 1.5 to 1.6 times the disks' time, against a target of 1.3. The formation and the restore take 1.9 to 2.1 s, of which about half measures the links.
The reload itself takes 1.05 times the disks' time.

## The expected freeze time

The bound assumes incompressible pages and the lowest measured rates. `leader/flush_calibration` scales it by the part that the last large cut took,
with a margin of a quarter. In the simulator that is within 1 to 2 times the real time. For floe-ocean it is not:

| Disks | Freeze, s | Expected | Bound |
|---|---|---|---|
| 10 MB/s | 3.51, 4.17, 4.05 | 8.39, 9.56, 9.24 | 17.7, 19.1, 16.4 |
| 150 MB/s | 1.17, 1.01 | 4.27, 3.49 | 5.79, 3.92 |

The sample's bound was for the flushed pages, but the status scales the bound for the dirty ones, of which the model discards half. The sample now takes the
dirty pages at the start of its cut. With `--nodes 12 --tasks 12` on 8 cores, the expected time over the real one is:

| Disks | Freeze, s | Before | After |
|---|---|---|---|
| 10 MB/s | 4.3 | 1.9 | 1.4, three times |
| 30 MB/s | 1.5 to 1.6 | 2.2, 2.3 | 1.6 |
| 150 MB/s | 0.42 | | **4.4, 4.9: missed** |

In the last row the processors are the limit, and the sampled checkpoint took 2.3 times as long as the freeze, beside the running model. The other factor was not traced.

## The pages of a moved task

On 16 machines with a round trip of 3 ms, the first step after a power-on without one machine took over 200 s. Its 4 tasks fetched 1.3 GB each
from the adopting homes, by faults, at 10 to 27 MB/s a node.

| Option | Outcome |
|---|---|
| The cut records each task's working set | Not built. It needs a new field, which compactions must keep, and helps neither older cuts nor plain clients. |
| The restore gives the pages to the task's next host | Not built. The job's home chooses that host later. |
| Longer prefetches for every reader | Rejected: they would take the pages of running neighbours. |
| Requests that an owner grants only for pages that it has not used | Chosen. It also covers tasks that shift, and a group's rollback, which gives all its pages to their homes. |

`sim/moved_task_restore_test.cc` counts the round trips of the first two steps, with 96 MiB a task:

| | Survivor | Moved task | The upper of two moved tasks |
|---|---|---|---|
| Faults only | 495 | 4,547 | 5,456 |
| Each chunk is requested once | 484 | 788 | 2,783 |
| A fault on another node's requested pages lets a node take them back | 460 | 689 | 885 |

In the second row the lower task's requests passed the end of its block, and the upper task could not request those chunks again.
Unconditional requests would have moved them back and forth.

In the run with 2 TB, tasks that read a level before their first write got read copies, which the requests skipped, and then upgraded 400 a second.
The requests now cover copies, and a chunk's first write repeats them. With that order of accesses the moved task takes 471 round trips, and the survivor 464.

On one machine with 8 cores, two runs each, with other changes of the read path in between: after a group's rollback of 2.4 GB on 8 nodes, three
steps took 1.50 and 1.57 s, against 2.45 and 2.43. After a death in `bench/recovery.py`, full speed followed the restore by 1.30 and 1.18 s, against 1.38 and 1.31.

Keeping clean frames across a restore is still not built. Old clients map the memfd until its truncation, so the frames would be copied, which
saves only their decoding, and the three-dimensional model has 3% of constant pages.

## Recording a first write

The leader records a plain client's first write on each node after each cut. That write waits for one or two etcd transactions,
and for the seals of a majority of the controllers. A node's tasks wait only once. The opening of a view change is sealed likewise. So a
formation knows who has written if half of the controllers have their memory or their current disks, and otherwise marks every node. A power-on reads the same
seals, so that it discards no such write either.
