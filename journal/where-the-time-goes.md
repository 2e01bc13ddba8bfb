# Where the time goes

## Questions for separate machines

No single machine holds 2 TB, and on one machine all nodes share the processors, the memory bus and one disk.

1. On 16 machines: what do a step, a checkpoint and a restore cost at a round trip of 2 ms, with gigabytes on each machine?
2. With 2 TB: does the main job survive a checkpoint, an alarm, a power cut and two destroyed machines with its digest? In each
   phase, how far is it from the hardware's limit, what do the machines do, and why are the last ones last?
3. On 16 machines: what is the ratio to MPI at that round trip, how long does 85 GB need to recover from a machine's death, and
   does every completed cut survive power losses that drop unsynced writes? Processes on one kernel cannot lose those.
4. With 2 TB again: does the restore reach full speed sooner once only the lost tasks move, and does the job also run with the
   default deadline and a periodic checkpoint?
5. On 28 machines, each with the share of the 2 TB job that one has there: which machines are last in a cut and why, and what throttles a host at
   the default deadline? On one machine no tunnel or stolen time competes with the nodes. The same cluster rehearses the next question.
6. With 2 TB and the default deadline and checkpoint interval, for 100 steps: does the job keep its digest through a periodic checkpoint, a UPS alarm at the worst
   prediction, a power cut, two destroyed machines, a second alarm during the reload and a detach of 30? How far is each phase from its limit, and from the MPI twin?
7. On 1,000 nodes, 25 on each of 40 machines: does an alarm complete beside a slow link, after a rack's loss and with the leader's rack cut off, with no
   needless election? 1,000 nodes overload one machine's 32 cores.

## The third run with 2 TB

The code is 29b6f04b, with **default settings:** a deadline of 4 minutes, a checkpoint every 5, and a NUT server. The sampling and the columns are those of
[the first run](#the-first-run-with-2-tb). It had 350 machines with 110 MB/s disks, so that 950 tasks still had a core each after 32 had gone. That left 100 cores free at the start,
where the second run had 40. The job made 140 steps, and ran once through:

1. two periodic checkpoints, and one requested while tasks moved;
2. an alarm and a thaw;
3. an alarm 14 s into a requested checkpoint, which was meant to meet the worst prediction but met 107 s, against a peak of 295 s in the first steps;
4. a power cut, which dropped no unsynced write, and the destruction of two machines in different holder sets;
5. an alarm 4 s into the reload, which completed in 1.7 s, and a thaw;
6. a detach of 30.

Its digest is `ad390e25e9d42f4bd26151408d2400fe78cc8c17a96205db1df80c03bd278d91`. The model's MPI twin then ran the same
140 steps under `floe mpirun`, on the 318 remaining machines and with no fault, and **printed the same digest.**

| Phase | Time, s | Limit, s | 50%; 90%; last, s | Cores: task; node; other; idle | MB/s a machine: sent; disk | Tasks: running; wait for a page; wait for other tasks |
|---|---|---|---|---|---|---|
| Initialization | 33.2 | 6.5 | All at its end | 8; 15; 13; 65% | 15; 0 | 14; 21; 64% |
| First time step | 20.3 | 4.0 | 4.2; 5.6; 9.1 for the frames | 7; 60; 19; 14% | 14; 0 | 12; 73; 13% |
| A later step | 3.5 to 7; median 4.5 | 1.5 | Compute: median 1.6; last 3.1 to 6.3 | 33; 2; 4; 60% | 8; 0 | 38; 0; 61% |
| A move of 101 tasks, for balance | 100 | 20 | 15; 47; 77, for the receivers' frames | 1; 5; 11; 83% | 19; 9 | 1; 1; 98% |
| Periodic checkpoint, which cost the job 10 s, twice | 10.6 | 7.9, for 305 GB | 9.1; 9.9; 10.3 | 15; 22; 32; 31% | 96; 88 | 34; 21; 42% |
| **Alarm to safe** | **14.0** | **8.0,** for 308 GB | 11.7; 12.8; 13.2 | 8; 12; 23; 56% | 74; 69 | 10; 0; 90% |
| The same in a checkpoint | 16.3 | 8.0, for 309 GB | 12.5; 13.9; 15.8 | 11; 11; 22; 56% | 70; 64 | 13; 0; 86% |
| Power-on until `running` | 40.1 | 30, the node timeout | | | | |
| From then until full speed, with 14.5 s frozen | 46.3 | 9.4 | 20.5; 22.7; 35.6 for the frames | 1; 20; 14; 65% | 31; 60 read | 1; 2; 97% |
| Detach of 30, which cost the job 82 s | 41.1, and 47.9 for the last | 20 | 32; 37; 38 for the leavers' frames | 1; 5; 8; 86% | 11; 2 | 2; 1; 97% |

A cut's limit is its bytes at the disks' rate. That of a move or a detach is one host's 6.4 GB at 320 MB/s, a typical link. That of the reload is the cut's data at the disks' rate, and two steps.

| Target | Second run | Now | Verdict | What stands in the way |
|---|---|---|---|---|
| Full speed 20 s after `running`, or 45 s beside starved machines | 314 s | 46 s, or 32 s without the time frozen | Met only without that time, beside starved machines | The frames were resident after 23 s on 90% of the machines. The last were three hosts of the lost tasks, which loaded at 60 MB/s and waited for pages for a third of the time. |
| A throttled host is relieved within 30 s | Never | The decision came in 5 s. Steps were normal after 70 s. | **Missed** | The throttled step took 29 s, and one task's move 43 s. Its source, node 214, had a third of its time stolen and sent 10 to 50 MB/s. |
| Alarm to safe in 12 s | 20.0 s | 14.0 s | **Missed,** but within twice the limit | 1.1 s until the freeze began, 2.2 s for the step's end, and 10.5 s for the flush. The fullest disks took 1,106 MB against a median of 865, which alone is 10.1 s. No tail remains. |
| A checkpoint costs 6 s | 26 s | 10 s | **Missed** | The slowest host computes for 3.5 of each 4.5 s, so its flush adds to its step. [Touching memory ahead](memory-of-a-checkpoint.md) also moves a cost into earlier steps. |
| A balanced step takes 2.2 s | 4.8 s | 4.5 s | **Missed** | Each step waits for the slowest of over 300 hosts, and which one that is changes within a minute. The MPI twin took 4.2 s on the same hosts, one after the other, so Floe ran at 0.93 of its speed. |

- **The balancer's moves did not pay.** It predicted 1.9 s a step after moving 101 tasks, and 2.1 s after moving 20. Steps then took 3.5 to 6.5 s, since other hosts had become slow, and the two moves
  stopped the job for about 150 s. A replay had predicted 2.2 to 2.6 s, with speeds that drifted far less. After the detach no core was free.
- **A move is as slow as its slowest source,** which is the host that is being relieved. Node 95, with 36% of its time stolen, sent its raw pages at 30 to 85 MB/s for 80 s while
  the whole job waited. Not tried: compressing the streamed pages, which would send a quarter of the bytes, and moving just after a checkpoint, so that ten disks serve the pages.
- In the detach, the tasks' new hosts had half of their pages after 25 s. The rest arrived at under 45 MB/s until 62 s, after the view change. Not diagnosed.
- **The status said `UNPROTECTED` for 36 s of the first four steps,** with predictions of up to 295 s, and for some seconds in moves and after the power-on. No alarm was raised in those first steps.
- Fresh memory was 20% of a host's samples in the reload of a rehearsal. With [frames touched during the node timeout](reload-and-fresh-memory.md) it was at most 6%, on two other machines.

### Beside 3ba315a6, on one machine

Three alternating runs on an idle 32-core EPYC. The ocean rows are from 10 local nodes, of which two have 3 cores and 3 tasks each, with ETOPO60 refined 7 times. They check no digest.

| Seconds | 3ba315a6 | b83a816e |
|---|---|---|
| Ocean: the first step after a power-on | 27.3, 31.2, 27.5 | 5.7, 6.0, 5.6 |
| The second | 7.0, 7.1, 6.3 | 0.6, 0.9, 0.6 |
| Time lost to a checkpoint; no gain shows on healthy hosts with fast fresh memory | 1.5, 3.1, -0.7 | 3.1, 3.4, 1.2 |
| Alarm to safe | 6.4, 6.7, 6.3 | 6.5, 6.5, 6.4 |
| `freeze.py --nodes 256 --dirty 1144` | 12.36, 12.35, 12.37 | 12.37, 12.36, 12.47 |
| `detach.py` for 30 of 1,000 nodes, one run; its prediction | 7.7; 34 | 9.1; 74 |

One pair does not settle whether that detach has become slower.

### Rehearsals on 36 machines

207 GB in 96 tasks, with default settings. Each column had other machines, and is one run. The second one's digest equals that of its MPI twin, whose steps took 2.5 s. The first was
stopped before its digest, by a second job that the script started too early.

| Seconds | a142e247 with two prototypes | 591a07bc |
|---|---|---|
| A later step | 3.0 | 3.3 |
| Job time lost to a checkpoint | 24, 26 | 9.5, 10 |
| Alarm to safe | 13.6, 18.6 | 12.0 |
| Power-on without two machines | 53.6 | 38 |
| First and second step after an alarm in the reload and its thaw | 75, 16 | 50, 4 |

They showed that [a slow host is last because it also receives fragments](tail-of-a-cut.md), that [a checkpoint lowered the dirty limits](throttled-hosts.md), that
[fresh memory](memory-of-a-checkpoint.md) was the largest cost, and that [a migration read swept stripes](swept-stripes-in-a-migration.md).

## The second run with 2 TB

The job, the sampling and the columns are those of [the first run](#the-first-run-with-2-tb). The code is 6214382d, on 330 such machines with 116 MB/s disks and a
checkpoint every minute. It ran once, through a periodic checkpoint, an alarm, a power cut, two destroyed machines, **one** power-on and two further checkpoints.
Its digest equals the first run's in the 50 of 64 digits that were captured. The power cut dropped no unsynced write.

**With the default deadline of 4 minutes the job was throttled,** and reached only its second time step in 150 s. The median machine could flush all of its 6.4 GB in time.
But up to nine at a time were named as throttled by their link, whose tunnel runs on their own cores, and the lowest limit was 1.7 GB. As rates fell, the predicted freeze rose to 382 s.
No alarm was raised in that state. The table is from a new start, with a deadline of 15 minutes for the dirty bound and 4 for the alarm.

| Phase | Time, s | Limit, s | 50%; 90%; last, s | Cores: task; node; other; idle | MB/s a machine: sent; disk | Tasks: running; wait for a page; wait for other tasks |
|---|---|---|---|---|---|---|
| Initialization | 28.3 | 6.5 | All at its end | 9; 17; 12; 62% | 12; 0 | 16; 19; 64% |
| First time step | 25.3 | 4.0 | 5.9; 6.8; 15.2 for the frames | 4; 69; 17; 10% | 2; 0 | 8; 83; 7% |
| A later step | 3.9 to 5.5; median 4.8 | 1.47 | Compute: median 1.4; slowest 1% 2.2; last 4.2 | 30; 4; 5; 62% | 7; 9 | 33; 0; 66% |
| Periodic checkpoint, which cost the job about 26 s | 28.9 | 9.1, for 348 GB | 13.6; 15.0; 28.6 | 8; 30; 35; 27% | 76; 70 | 19; 25; 53% |
| **Alarm to safe** | **20.0** | **8.0,** for 307 GB | 11.9; 13.7; 19.2 | 2; 18; 23; 57% | 70; 77 | 2; 0; 98% |
| Power-on until `running` | 58.4 | 30, the node timeout | | | | |
| The reload | 45.0 | 6.4 | 18.9; 29.6; 43.5 | 6; 50; 20; 24% | 35; 33 | 20; 63; 3% |
| The first step, with the reload | **246** | 7.9 | 68; 86; 229, until 95% of the waits for pages | 3; 13; 7; 77%, over the whole step | 6; 11 | 9; 12; 73% |
| The next step, with a checkpoint of 28 s | 67 | 9.1 | 11.4; 15.5; 28.0 for the checkpoint | 4; 34; 28; 34% in it | 66; 65 | 18; 50; 23% |

`floe status` took 0.10 s, and 1.17 s at worst in 228 calls. Later steps took 4.2 to 5.5 s again, so full speed returned 314 s after `running`.

- **Only the 6 lost tasks moved, but the restore was no faster than the first run's 218 s.** So the 867 moves had been the wrong guess for its length.
- Half of the machines waited for pages for 68 s, although their frames were resident after 19 s. Nodes 240 and 299, which had 46 and 48% of their time stolen, went on for
  minutes with almost no traffic. They took [a fault for every few pages](first-step-after-a-restore.md). 05ab8871 maps those in chunks, but has not run at this size.
- In the checkpoint and the alarm, 90% of the machines had finished within 1.7 times the limit. The rest is a tail of 5 to 14 s. Its last machines are holders that still received
  stripes, probably from starved writers; that was not traced.
- [Compressed images](compressed-images.md) did not make the checkpoint cheaper.

What stands in the way is the slowest of 330 machines. Every step, cut and dirty limit waits for it. In so short a job the balancer moved no task to the 40 free cores.

## The first run with 2 TB

`floe run --tasks 950 --restartable -- floe-ocean --relief etopo5.cdf --levels 32 --refine 11 --steps 16`, a region of 2.04 TB. It ran once
without faults, and once through a requested checkpoint, an alarm, a power cut, two destroyed machines and three power-ons. **Both printed
the same digest,** which begins with e6b4de0f.

| Setting | Value |
|---|---|
| Machines | 320 virtual machines with 3 cores, 12 GiB and 25 GB of disk. 256 of them lack the disk space for three copies. |
| Disks | Capped at 120 MB/s, so that together they equal 256 of 150 MB/s |
| Links | Tunnels on the machines' own cores, with a round trip of 2 ms or more. On 16 machines with 4 cores, plain TCP among all carried 188 to 476 MB/s. |
| Processors | They differ, and the host takes up to half of the time of some ("stolen" time). |
| Deadline | 4 minutes for the alarm, but 15 for the dirty bound, since one starved machine had [throttled a rehearsal](#rehearsals-on-16-machines) |
| Code | f2c9bf42 with the credit of migrations; for the last power-on, 277898e2 with that and the placement's limit |

`bench/sample_machine.py` sampled each machine twice a second, and `bench/phase_report.py` summed the samples. A machine has finished a phase once
it has written, or allocated, 99% of its bytes. The shares last until 90% have finished. "Other" is the tunnel, the rest of the kernel and stolen time.
The last column is the state of the tasks' main threads. Each figure is from one run.

| Phase | Time, s | Limit, s | 50%; 90%; last, s | Cores: task; node; other; idle | MB/s a machine: sent; disk | Tasks: running; wait for a page; wait for other tasks |
|---|---|---|---|---|---|---|
| Initialization | 23.6 | 6.5 | All at its end | 15; 27; 12; 46% | 9; 0 | 24; 34; 41% |
| First time step | 17.6 | 4.0 | 5.8; 6.7; 11.3 for the frames | 4; 70; 17; 8% | 8; 0 | 8; 84; 6% |
| A later step | 3.5 to 6.0; median 4.1 | 1.55 | 1.5; 1.8; 3.9 of compute | 32; 2; 6; 59% | 9; 0 | 35; 0; 64% |
| Checkpoint, which cost the job about 19 s | 28.0 | 9.9 | 18.1; 20.2; 26.9 | 15; 25; 28; 32% | 65; 59 | 29; 24; 45% |
| **Alarm to safe** | **15.2** | **8.0** | 11.8; 12.7; 14.4 | 9; 18; 23; 50% | 76; 76 | 9; 0; 90% |
| Power-on until `running` | 56.5 without two machines; 8.4 once they were dropped | 30, the node timeout; 0 | | | | |
| From then until full speed | **218** | 9.6 | 31; 50; about 185 | 4; 41; 33; 22% | 68; 21 | 22; 61; 5% |
| Digest and output | 23.6 | 1.4 | 1.8; 2.1; 23.6 | 65; 1; 2; 31% | 1; 0 | 68; 0; 31% |

The job's slowest requests are its steps. The median task computed 1.51 s a step, the slowest 1% 2.5 s or more, and the slowest 3.88 s.
`floe status` took 0.09 s, and 0.28 s at worst in 106 calls.

| Phase | How the limit is counted | Why the last were last | What stands in the way |
|---|---|---|---|
| Initialization; first step | The tasks' processor time, plus the new frames at 1,080 MB/s a machine: three threads at the best rate of anonymous first touch, which was 140 to 360 MB/s | Machines with stolen time. Not explained: the first step ended 6 s after the last frames. | The node spends 2 cores on 400 MB/s of frames, since fresh memory of these machines is slow. |
| A later step | The tasks' mean compute time | One machine, node 243, computed 2.6 times as long as the median. | Each step waits for the slowest of 320, so 59% of the cores are idle. One task a core leaves the balancer nothing to move. |
| Checkpoint | The 379 GB that it wrote, at the disks' rate | Not determined. The last three wrote 37 to 54 MB/s, as holders of other nodes' stripes. | The flush, the copies and the tunnel share three cores with the tasks. |
| Alarm | The 307 GB that it wrote, at the disks' rate. Of 2 TB the model discards half, and the rest compresses 4 times. | Nodes 181 and 281 took a tenth more fragments than the median. Node 61 was short of processor time. | 3.5 s went to the end of the step. The flush ran at 0.68 of the disks' rate. |
| Power-on | The timeout, which `--without` avoids | | 7 s for the lost nodes' leases, and 13 s to load the cut and probe the links without them |
| Until full speed | The 245 GB of the cut's data, at the disks' rate, and two steps | A few hosts of moved tasks waited for pages. The worst, node 134, had half of its time stolen. | **867 of 950 tasks changed their host,** to replace the 6 that were lost. |
| Output | The tasks' processor time for the digest | Task 0 alone collects and writes the output, in 20 s. | It is serial. |

So alarm-to-safe is within twice its limit. The steps (2.6 times), the checkpoint (2.8) and the restore (23) are not. An early state compresses
better than a developed one: with no compression and no discard, the alarm's limit would be 67 s.

### What the restore found

1. **The first power-on never finished a step.** The placement used speeds that had been measured during the checkpoint, and applied no page limits. It gave
   41 hosts 5 to 12 tasks, or up to 25 GB each, and they paged until the power was cut after 6 minutes. Now a new set of hosts oversubscribes none while each task has a core.
2. **In the second, the first step took 480 s.** Four hosts had fetched about 240,000 pages each as read copies, and then took their ownership
   one page at a time, 400 a second. 8a0ecd38 moves those in bulk. In the third power-on that step took 186 s, and the next 32 s.
3. Each host has a contiguous block of tasks, and the free cores were on the last hosts. So nearly every task moved, and each node's preload was wasted.
   Now [only the tasks of lost hosts move](load-balancing.md#moving-few-tasks).

`floe mpirun` could not start the model's MPI twin on more than 128 hosts. That is fixed, but has not run on so many.

The power cuts killed every process and emptied the page caches, but dropped no unsynced write. No periodic checkpoint fell within the job.

## Rehearsals on 16 machines

85 GB on machines with 4 cores, and in the last column 102 GB on machines with 3. Each column had other machines, and is one run.

| Seconds | 2f594e2b | a9c02f69 | With claims of zero pages, on machines with up to 60% stolen time |
|---|---|---|---|
| Initialization; first step | 16; 53 | 29; 74 | 22; 55 |
| A later step | 3.4 | 1.7 | 9 to 45, throttled |
| Checkpoint; what it cost the job | 15.6; 12.5 | 15.5; 23 | 23.9 |
| Alarm to safe | 24.7 | 16.9 | 24.2 |
| Power-on without one machine, until the first step | Over 240 | | 125 |

| Finding | Change | Its gain |
|---|---|---|
| A freeze flushed the hosts' pages while it waited for their step. That stretched the step from 3.4 to 18 s, and wrote the time level that was about to be discarded: 3.25 GB a disk, where a checkpoint wrote 1.4. | Hosts do not flush early in the first tenth of the deadline. Rejected by reasoning: a deferral on all nodes, which delays plain clients' pages; and one by the predicted wait, which a slow first step inflates. | 1.2 GB a disk. The step still took 6.7 s, since one host was throttled. |
| A sample of 0.8 s in a checkpoint lowered a node's rate to 44 MB/s, and its dirty limit below its working set. It then wrote back 150 MB/s, but its rate stayed, probably since its window was never full. Steps took 7 s, not 1.7. | A slowdown must last 3 s or until the writes end, and the throughput of 2 s is a lower bound. Waiting 3 s in every case failed an existing test, whose slow flush takes 2 s. | Unit tests only. With 2 TB no node was throttled, but the deadline was longer. |
| During a rebuild the credit had half of the free space. On disks of the minimum size that throttled the job, its writeback filled the disks, and the rebuild stayed at 29%. The status advised a longer deadline. | The credit leaves a migration only the stored bytes, and the status names the space. | Not measured alone. The test's first version, with twice the data on disks half as fast, still saw the limits halve, for an unknown reason. That did not recur: they fall from 149 to 128 MB, which is the detached disk and the stored bytes. The test has that workload again. |
| Open MPI could not start on machines that share no /dev/shm. | See [MPI jobs](mpi-jobs.md). | The twin ran on 15 machines. |
| One machine flushed only 18 to 40 MB/s, so the dirty bound rightly throttled it, and with it the job. | None. The bound counts on neither discards nor compression, so it asked for 8 times the real need. | |

Wrong guess: the slow first step was all round trips. With claims ahead and the model's pages touched in address order, healthy machines allocated
frames at 400 MB/s, not 73. The rest is the cost of their fresh memory.

## On 16 machines, at e5009f1a

4 cores, 16 GiB and 150 MB/s disks, with a round trip of 2 ms or more.

| Case | Result |
|---|---|
| floe-ocean on ETOPO5 with 16 levels, 48 tasks and 40 steps, after each run of its MPI twin under `floe mpirun` | 4.84, 4.69 and 4.11 steps/s against 5.00, 4.16 and 5.53, with equal digests. The ratios are 0.97, 1.13 and 0.74. |
| A checkpoint of 85 GB, with steps of 1.4 s | It took 14 s, and stalled one step for 13 s. On healthy machines the tasks waited for copies of their pages for 6 s, and on one with stolen time for 12 s. |
| A machine is destroyed under that job | From the node timeout until full speed 52 s: 3 for the rollback, 10 for the reload, and 37 for the first step, in which moved tasks waited for pages. |
| 10 power losses of all machines, each of which dropped the unsynced writes | One followed a freeze, and restored all 18,122 acknowledged writes. One fell among plain writes, and restored an exact prefix of them. Eight fell at random among checkpoints every 3 s, and each restored the last completed one. A job that ran through at least three of those printed the digest of an uninterrupted run. |

At c7f27d0c, 16 other machines had steps of 2.5 s, and three had a quarter or more of their time stolen. Three checkpoints took 12.8 to 14.3 s, and cost about 9 to 13 s each.
After a machine's death only its 4 tasks moved, but the first step ended 59 s after the node timeout. The three starved machines each received 2 GB meanwhile, probably for the rebuild.
