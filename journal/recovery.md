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
