# Discarding dead pages

## Problem
A stencil with two time levels overwrites one in its next step, yet a cut flushed both. `floe_discard` runs after the alarm, so its
own time adds to the freeze. After a checkpoint, the model writes all of those pages again at once.

## What happens to the frames
The node can remove a client's page table entries only by a hole punch, and a client must read zeros once the call returns.
Times are for 1 GiB, on a machine with a load of twice its cores.

| Option | Cost |
|---|---|
| Punch a hole | 0.32 to 0.37 s, measured as `MADV_REMOVE` on plain shared memory. It would run on the event loop, for one task after another. The rewrite is then a first touch: 1.04 s. |
| Write zeros into the frames during the call | Not built: a freeze would pay for bytes that nobody reads. |
| Return first, and clear in the background | Not built: the caller could read old bytes after the call. |
| **The client drops its own entries, and the node clears a frame at its next use** | 0.12 to 0.14 s, of which 0.105 to 0.115 s is CPU time in the client, where tasks run in parallel. The rewrite takes 0.37 to 0.48 s, against 0.05 s for mapped pages. |

The guess for dropping an entry was 50 ns. It is about 400 ns, in the kernel, so the call misses its goal of a few milliseconds for
each GiB. The rest of it, 12 to 22 ms, is the node's. Moving the page tables away with `mremap` and freeing them later was not tried.

Another thread can map a page again just after its entry is dropped. The client therefore brackets the drop with two requests, and the
node counts as unmapped only the entries that it did not install between them. It clears at once any frame that a client still maps.

## Pages of another node
An ordinary transfer needs dirty credit, and copies bytes that are about to be zeroed. A request to the owner would change a node
that has not passed the write gate. So the ownership request has a flag, and the owner grants zero pages. The discard counts as done
at the grant: zeroing again after a stop could erase a write that came in between.

## Gain
`bench/ocean_freeze.py --relief etopo20.cdf --checkpoint --alarm-step 1000`, with 3 MB/s disks and 25 MB/s links, one run each:

| Build | Nodes, `--refine` | Written | Flushed, before compression | Freeze | Over the raw roofline |
|---|---|---|---|---|---|
| Discard alone | 4, 2 | 95.8 MB | 48.5 MB | 8.28 s | 0.52 |
| With compression | 8, 3 | 210 MB | 105 MB | 3.34 s | 0.29 |

## A delayed discard

A discard takes ownership without the contents. The owner first invalidates the requester too, whose acknowledgement says
whether the client is alive. If not, the grant has no pages, so a delayed discard erases no later write.
