# Separate machines

## Problem

A killed process keeps its page cache, so no test on one machine shows that Floe syncs what it reports as durable. Floe
had also never run with host names, a network delay, or a disk limit that it does not apply itself.

## Procedure

16 one-core virtual machines ran the output of `floe init`, with only `disk_directory` changed. The hardware and the
figures are in [earlier-figures.md](earlier-figures.md#separate-machines). Each round took about 10 s:

1. Start every node, and wait for `running`.
2. Each machine checks the restored cut. It must be the last that was reported `completed`, unless a later one was in
   progress. A region created after it must be absent. `floe-workload verify` must find an exact prefix of the machine's
   writes. After a completed freeze, that prefix is the writer's count of acknowledged writes, which is kept on another
   file system, plus at most the one write in progress.
3. Each machine starts a writer on a new region: 8 MiB, or 64 MiB on one machine that changes each round. floe-ocean
   runs throughout, and is started again when it finishes.
4. Start a freeze or a checkpoint, and send SIGSTOP to every node's process group. The host then kills the processes and
   drops the unsynced writes.

The host's power loss takes about 0.5 s, in which a late sync could complete; the SIGSTOP prevents that. To stop at the
instant of `completed`, every machine joins the freeze and stops its own node when it gets the report. All 16 stopped
within 54 ms. To stop at a random time, they agree on a wall-clock time, 0.1 to 1.7 s after the request.

## Results

All 42 rounds restored exactly. Five floe-ocean jobs of 1,500 steps finished, four of them across power losses, with the
digest of `--reference`. No change to Floe was needed.

As a negative control, the nodes ran with `fsync` and `fdatasync` replaced by empty functions. A freeze reported cut 44
`completed`, the restore used cut 43, and the check failed. So the procedure does detect missing syncs.

## Limits of the evidence

- The host keeps direct writes, never tears a 4 KiB block, and persists all creates and renames at any `fsync`. So the run
  tests the syncs of file contents and sizes, but not a disk's volatile cache or a missing directory sync.
- No random power loss fell between a cut's commit and its report.
- Each partition, the detach and the destroyed machines were run once. The links' throughput was not measured, so the
  freeze times have no roofline.

## 256 machines

252 machines of one core and 4 of six, with disks capped at 150 MB/s. The links are tunnels that run on the machine's own
cores, so plain TCP was measured first: every machine sending to ten others at once, then each large machine alone to
forty. The steps, with `floe-workload fill`, `dirty --pattern sequential` and `verify`:

1. 234 MB on every machine; freeze; power loss on all; start; every machine verifies its pages.
2. 15 GB on each large machine; freeze; power loss on all; two holders of one of those machines destroyed; start; verify
   both regions.
3. 234 MB dirty on each of 30 machines; detach them at once; kill and wipe them; verify their pages from other machines.

The first run, on 97a621e, lost nothing. The even freeze took 11.4 s and the concentrated one 67.2 s. It found what no
run on one machine had:

- One node of 256 hung at a power-on, and the others restored without it after the node timeout. Its event loop was in
  `waitpid` on a live etcd member. Asio keeps a queued event in a pooled per-descriptor state, so the exit of a member that
  had just been replaced completed the wait of its successor. The wait now uses `WNOHANG`, and a unit test builds the same
  order of events.
- During read-back every lease lapsed, about ten times a node in two restores. Lease requests queued on a mutex that
  hands over once per turn of the event loop, and a turn takes milliseconds on a saturated core. One read of etcd now
  completes all waiting requests at once.
- The start-up probe, run by all nodes together, measured 47 MB/s on the large machines, and writeback never raised that.
  They were limited to 5 GB dirty until a first freeze had shown them over 200 MB/s.
- `floe verify` counted the fragments of a busy node as damaged.

The second run, on 16f8040, lost nothing either, and no node hung. Against the first:

| | 97a621e | 16f8040 |
|---|---|---|
| Even freeze | 11.4 s | 17.1 s |
| Concentrated freeze | 67.2 s; the slowest large link had 315 MB/s | 32.4 s for 54 GB; 616 MB/s |
| Power-on with two machines destroyed | 43 s | 59 s |
| Detach of 30 | 46 s, 32 GB of fragments | 28 s, 19 GB |
| Lapsed leases | About ten a node | One a node, almost all in the seconds after the first power-on, when the leader changed |

These are single runs on different machines, so the slower even freeze may be the links'. It was not profiled.

## A round trip of 2 ms

16 virtual machines of 4 cores, with disks capped at 150 MB/s. Their processors differ by a factor of two, their links are tunnels
on their own cores, and one job's speed varies by a third within a minute. Floe's speeds are from the step index in `floe status`.
The peer is `tcp_peer` with 64 ranks. [first-touch.md](first-touch.md) has the start and the end of a job.

| Steps a second | Floe | Peer | Ratio of means |
|---|---|---|---|
| ETOPO5, 32 tasks and ranks, 4821626 | 108 | 134 | 0.81 |
| ETOPO5, 64 tasks, a733c03 with claims, alternating, samples of 2 s | 104, 126, 171, 112, 142, 130 | 162, 207, 172 | 0.72 |
| Jacobi 8192, 64 tasks, no balancing, 4c3cf0e with claims | 114, 101 | 108, 147 | 0.84 |
| ETOPO5 refined 3 times, 256 tasks, the same build, before the balancer's move | 34.3 | 28.2, 28.2, 32.8 | 1.15 |
| The same run after the move, which came after 50 s | 36.8 | | 1.24 |

So the targets of 0.9 and 1.3 are missed.

- Wrong guess: round trips remain in a step. An earlier 112 against 190 was of a build whose floe-ocean still used the global
  barrier. With neighbours, system call traces of all 16 machines show one push to each neighbour in each step.
- Wrong guess: polling starves the tasks. It takes 1.3 cores of each machine, but the means of six samples were 131 steps a second
  by default, 130 with tasks bound to cores, 126 with no polling in the node, and 134 with none at all. Bound tasks with no polling
  made 65 to 87.
- The node's own work is in series with the step. From dropping a copy to the last `sendto` takes 0.3 to 0.8 ms. On a slow machine a
  band takes 2.9 ms, and the node about 1.3 ms a step for both neighbours, of which `fallocate` is 0.3 and `pwrite` 0.25. That is about
  60% of the 2.1 ms by which a step exceeds the peer's. The rest is not explained.

With 4c3cf0e and claims, and floe-ocean refined 7 times, one run each:

| | Result |
|---|---|
| Checkpoint of 19 GB | 5.2 s, in which the job lost about 4.2 s. Its images need up to 1.2 GB of fresh memory on each machine, the probable cause. |
| Freeze of 18.4 GB, half of it discarded | 3.4 s; predicted 21.3 s |
| Detach of two adjacent machines with 1.9 GB each | The job stalled 11.7 s. A link of 340 MB/s needs 5.6 s. |
| Two freezes of 12.6 GB from `floe-workload fill`, disks also capped at 250 operations a second | 8.6 s each; predicted 15.9 s |

## 64 machines, and 1 TB on 256

[performance.md](../docs/performance.md#separate-machines) has the results. The 64 machines ran 2cff714, the 56 ran 47ef282, and the 256 ran
dde81c7 with the two fixes below. Three freezes of each version were run on the 64, but the output of one new and two old ones was lost.

The first attempt at 1 TB failed in its initialization, for two reasons that no smaller run had shown.

- **About a third of the nodes measured their links at under 6 MB/s.** The probe stopped at the first transfer that took 100 ms, which a
  slow peer's latency can cause by itself. Those nodes got 130 to 220 MB of credit, writers stalled for 272 s in all, and the prediction
  was up to 2,290 s. The probe now goes on while the rate grows with the size. The stalls fell to 1.3 s and the prediction to 163 s at most.
- **Six nodes aborted on an empty stripe.** Writeback compared the clock with the time of the last stall twice, once to decide that it
  had work and once to choose the pages. A timer now ends that state between callbacks. This cause comes from reading the code: the fix has
  no test, and the second run had few stalls.

The simulator's clock stands still inside a callback, so it cannot find the second kind of fault. The same blind spot hid a silence of a
few nanoseconds that failed every compaction in GCC builds (f588f74). It should advance its clock at each reading.

The leader did not change after the power-on of the 256 machines.

## 1,000 nodes on 40 machines

Each machine had 4 cores and ran 25 nodes as one rack, with 3 MB/s disks, 25 MB/s links, default timeouts and a NUT server. The job was floe-ocean with
32 levels, 17 GB and 975 tasks, or 950 in the last row. The code was 1176fdb4, and each event ran once. Both jobs that met faults printed the digest of an uninterrupted one.

| Event | 3ba315a6 | 1176fdb4 |
|---|---|---|
| One machine's link is capped at 5 MB/s, 40 s before an alarm | The job made no step, and the freeze failed at 238 s. | Steps took 6 s. The freeze completed in 74 s, with no election. The status had predicted 19 s. |
| A rack with tasks is destroyed, and `floe restore --without` follows | 1 and 4 elections; a first step of over 45 s; the next alarm took 31 s | **One needless election,** with up to 338 live nodes `unreachable`; a first step of 17 s; the next alarm took 5.4 s |
| The leader's rack, with no tasks, is cut off at an alarm | 35 s; the status once advised `floe restore` | **109 s,** of which the drop's stop took 77 s. No sample of the status said `degraded`. |

In the first row the status alternated between `PROTECTED` and `UNPROTECTED`, as up to 14 nodes of the slow machine missed heartbeats. Its prediction followed the link only during the flush.
Up to 74 nodes were also `unreachable` for 3 s during one job's initialization, with no fault. Each thaw came 24 s or more after the mains returned, against 6 s on 36 machines, since nodes poll the UPS less often in a larger cluster.

The stop of 77 s was [H1045](bugs/H1045-relayed-dials-hold-handshake-slots.md), whose fix has not run at this size. The election is [H1046](bugs/H1046-election-after-restore.md).

## Open

- The prediction of a first freeze is 1.4 to 3.4 times the real time. The start-up probes of all links at once are the probable cause.
- With 250 operations a second, a freeze takes 1.2 to 1.7 times the roofline. It is not profiled.
- The first step after the restore of 1 TB took about 150 s, 87 s of it beside the rebuild.
- A freeze that restarts after a drop reports only its last attempt's `flushed_bytes`, which was 0.
