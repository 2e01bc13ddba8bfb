# Jobs that rewrite their whole state

## Problem

On 12 nodes with 156 MB each, 30 MB/s disks and a 24 s deadline, checkpoints stalled such a job for 18 to 37% of the time, and
it ran at 0.01 to 0.10 of its speed after a node had left. With a 60 s deadline neither happened, so credit was the cause.

The figures are single runs of `bench/rewriting_job.py --step-seconds 0.2` on 32 cores at load averages of 50 to 100, unless stated.
The first three changes were made together, so their separate gains are known only as far as each has its own symptom.

## Credit

| Cause | Change | Effect |
|---|---|---|
| An image kept its page's credit, so a checkpoint needed twice the credit | Images take credit only when they are sent, and a freeze frees the others | A checkpoint cost 6.7 s before and 2.1 s after at a load of 100; 0.2 to 0.5 s at 50; 0.58 to 0.94 s on a quiet machine with no sleep in the steps |
| Hot nodes got equal shares, and two of eleven had three tasks | The working sets are covered first | After a detach: 0.31 of the speed before, 1.00 after |
| Stalls lengthened the steps, and long steps lowered the credit | Waits for credit are discounted from the boundary delay | Found in the simulator, where the credit fell from 12,008 to 6,650 pages. A job now recovers from one step of 6 s. |
| Oldest-first writeback evicts what a cyclic writer needs next | Random victims, once an evicted page is rewritten | A simulated job at 97% of the credit writes 14% of its state in a step. The old order was not measured. |

Considered and rejected, without measurements: free images for a throttled node, whose writer would get one burst and then
wait for all images; most-recently-used victims, which would evict a small hot array for ever.

After a death and a restore, the job needed about 25 s to regain its speed. The reads of the restore and the rebuild probably
explain it: the measured disk rate was about half meanwhile.

## Copy-on-write

One node with three tasks and 1.56 GB, a checkpoint of 13 to 19 s, load averages of 60 to 100:

| Design | Stall that the node counted |
|---|---|
| Chunks of 2 MiB, copied ahead on the compute pool, into the heap | 2.1 to 3.1 s |
| Into slabs of huge pages | 4.5 and 5.4 s |
| Into the heap, after `MADV_POPULATE_WRITE` | 2.1 and 2.4 s |

The guess that huge pages would help was wrong on this virtual machine. Filling 1.5 GB of new memory took 1.2 CPU seconds with
small pages, 1.8 and 5.6 with huge ones, and 0.8 after populating. The slabs were removed; images use the allocator of all large buffers, which does take huge pages.

The target of a tenth of the checkpoint is missed for gigabytes. On 16 separate virtual machines, with the slabs, floe-ocean lost
4.2 s of a 5.2 s checkpoint. Those machines provide new memory at 590 to 930 MB/s, and the images were 1.2 GB a node. Not tried:
faulting the images' memory in before the capture, or keeping it between checkpoints.

The status counted 0.10 to 0.12 s of the quiet machine's 0.58 to 0.94 s. A node sees neither the wake-up of a thread, nor the kernel's
fault at the first store to each page, nor the competition of the flush for cores and memory bandwidth.

## Prediction

Three margins (0.88, 0.9 and 1.05) and the fitted progress of stripes in flight became one margin of 1.2. The simulator's ratios of
predicted to real time are 1.09 to 1.29, and three real first freezes of 1 to 17 s had 1.20 to 1.25. Freezes of 0.6 s under stalled
writers had 1.15 to 1.64, with medians of 1.33 to 1.42. Busy disks are therefore taken to be one batch ahead, after which 36
such freezes had 1.11 to 1.50, with medians of 1.26 to 1.28. On 16 separate machines at 250 disk operations a second, two freezes of
8.6 s had 1.85, which misses the target.

The rate for when all nodes write came only from the probe at start-up. With links that were slow at that time, the simulator
predicted 2.7 times too high. All nodes now probe again at once. A first version never did, since the probes of single nodes
had made each look cold.
