# The reload after a power-on

## The problem

In the first rehearsal on 36 machines (3 cores and 6.5 GB of state each), with a prototype of [chunk mapping](chunk-mapping.md):

- An alarm during the reload ended the preload for good. After the thaw the first two steps took 75 and 16 s, with a fault for every few pages.
- A healthy host had loaded its 3.2 GB after 12 s, idled for 11 s, and then needed 10 s for the frames of the discarded half, while its tasks waited.
- The first touch of memory was the largest cost: 23% of all samples in the reload, against 0.5% for the copy into the frames. The hypervisor backs each page at its
  first touch, at 150 to 400 MB/s a thread, and takes free pages back within seconds.

## Changes

| Change | What it gained |
|---|---|
| The preload pauses from a freeze until the thaw | In the second rehearsal, with an alarm in the reload, the median host had all its frames 21 s after `running`, and the starved one after 36 s. In the first, a healthy host had needed about 55 s. The other changes were in that build too. |
| The preload gives frames to the node's own zero pages: one chunk at a time beside loads, and then eight | It uses the processors that wait for the disks. Not timed alone. The pages that a home adopts from a lost node get none, since they will leave. |
| The preload lasts until its last stripes have arrived | The job's hold at its boundary no longer ends early on slow disks. |
| `FrameReserve`: a node that waits for its cluster touches its share of the resuming jobs, and frees 8 MiB just before each 8 MiB of frames | Not timed alone. In the reload of [the third run with 2 TB](where-the-time-goes.md#the-third-run-with-2-tb), fresh memory was at most 6% of two hosts' samples, against 20% in a rehearsal without it. |

The reserve relies on the kernel allocating the pages that were freed last. The development machine could not show the gain, since it had 50 GB of small free
fragments, which stay backed: filling 4 GiB of a memfd took 2.2 to 2.5 core seconds without a reserve and 2.1 to 2.3 with one, while touching the reserve's huge pages took 6.2 to 6.6.
So on a machine whose memory is backed, it gains nothing and costs idle processor time. It takes all but one thread of the compute pool, and stops when the node's generation begins,
since it would lower the probed rates. Started at once, it made `floe up` of ten nodes on six cores take 2.1 to 2.6 s instead of 1.2 to 1.3, so it now starts after 2 s.

## Wrong guesses and rejected options

- Zero pages first counted towards the preload's rate. They are far faster than slow disks, so the job left its boundary early and an alarm failed
  (`StopTime.JobIsHeldAtItsBoundaryWhileItsPagesArePreloaded`). The estimate now uses only the stored pages' rate. So it is pessimistic while zero pages remain: in the second
  rehearsal the job began 5 s before the starved host had its frames, where 12 s were allowed.
- Huge pages for frames: by the profile, the cut cache's huge pages cost about as much for each byte as the frames' small ones.
- Allocating the real frames during the wait needs the manifest, which is readable only once the cluster has formed.
- Making the rebuild and the scrub yield: both do already, to reads.
- Starting moved tasks' transfers before the job leaves its boundary needs their page ranges, which no cut records. They took 11 s in the second rehearsal, and ended 20 s before the starved host.
  In the simulator, with a round trip of 3 ms, a moved task gets 268 MB in 1.2 to 1.6 s, for 1.07 at the link's rate.

## What stands in the way

The slowest host's processor time. In the second rehearsal node 0 had no idle time from the thaw until its frames were complete, and its first probe gave it a dirty limit of 4.0 GB for 6.0 GB of written state.
