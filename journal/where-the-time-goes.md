# Where the time goes

## Questions for separate machines

No single machine holds 2 TB, and on one machine all nodes share the processors, the memory bus and one disk.

1. On 16 machines: does the three-dimensional model keep its ratio to MPI at a round trip of 2 ms? What do a checkpoint and a
   recovery cost with gigabytes on each machine? This also rehearses the next run.
2. With 2 TB: does the main job survive a periodic checkpoint, an alarm, a power cut and two destroyed machines with its digest? In each
   phase, how far is it from the hardware's limit, what do the machines do, and why are the last ones last?
