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

Probable causes, not measured: the dirty pages include those that the model discards at its next boundary, and the sample is a checkpoint,
beside which the model ran. The next step is to leave those pages out of the forecast.
