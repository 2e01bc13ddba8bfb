# The simulator and the fan-out tree

## Problem
The promises concern rare orderings of messages, faults and power cuts. Real processes reach few of them and replay none.
The approach is that of FoundationDB and TigerBeetle: the real code on a seeded environment. The alternatives below were
rejected by reasoning; they were not built or measured.

## Network rates
One token bucket for each direction, charged with whole packets, lets one large packet or one slow receiver block a sender's
other links, which would misstate every flush time. Exact max-min sharing needs a global recomputation at each packet.
Chosen: 64 KiB segments pass two FIFO ports, with a window of four segments for each link. Equal windows give equal shares.
At 100 MB/s the tests hold it to 20 ms of the ideal: two 100 MB senders into one port both end at 2 s, and a 90 MB transfer
beside one to a 10 MB/s receiver ends at 1 s.

## Pausing a machine
Futures post to one executor for the thread, so callbacks have no owner. But posted callbacks take no virtual time, and every
event enters a machine through a timer, so suspending the timers of its clock is enough.

## The oracle
Checking a recorded history for linearizability is a search. The simulated mapping sees the instant of each access, so a
sequential model suffices and the run stops at the first wrong load. Two cases have no visible instant:
- The node performs `floe_write` with the same call that installs a fetched page. The written values are unique, and take effect
  when they first appear in a frame.
- A cut is some instant between its request and its reply. The first oracle read the pages stored in that interval after each restore
  and searched for a match. That needs a quiet cluster and a request for every cut, so it excluded periodic checkpoints, automatic
  rollbacks and overlapping restores. Now the first capture of an epoch proposes the instant, the records that etcd commits say which cut a
  generation starts from, and each generation has its own model. A wrong proposal can raise a false alarm but hide nothing, since
  loads still check the memory and the reply still bounds the instant.

## Checks after every callback
Comparing all owner tables costs too much to do after every message, so at first it was done only between the events of a schedule. Only a
gain of ownership can create a second owner, and a node's table as of its last gain is a superset of its present one. So the checker
reads one table after each gain, and another only where the two copies overlap.

The dirty bound was first checked once all callbacks of a timer had run. A cluster of one node raised its limit, used it and lowered it to 0
within one such event, which was a false alarm. It is now checked after each callback.

## Power
The first check of a thaw required 5 s of mains before it. That is false in two ways: an outage shorter than a poll is seen by nobody,
and a restarted node has forgotten one. The seeds now check only that no thaw happens during its own outage; a script checks the 5 s.

## Probes
Totals hid that one seed could supply a probe's whole count, so the report counts seeds. CI requires every probe over 2,048 fixed seeds,
whatever the number of cores. A probe that fewer than about 20 of them reach could vanish when schedules shift, so it has a script instead.

## Removing each rule
One scratch build had a switch for each removal, and ran the scripted execution of that rule.

| Execution | Rule removed | What caught it |
|---|---|---|
| Grant after a stop | A stop waits for its open transfers | The freeze ended early, and failed |
| | A stopped node admits no write to a page that it owns | Oracle: a store followed the capture of the freeze |
| | An owner that has reported its stop still invalidates | Oracle: a page was writable on one node and readable on another |
| Late writeback | A stripe cleans only the version that it holds | Oracle: a load returned version 1, not 3 |
| Owner changes before the flush | A captured page is copied before it leaves | Oracle: a load returned 0 after the restore |
| Stripe in flight at a sweep | Open stripes are roots | `verify`: redundancy 0 |
| Garbage in a long step | Space pressure starts a sweep | A store never completed |
| Leaving task faults | A node is closed only after its tasks have moved | The detach missed its deadline |
| Writer on an old map | Holders refuse old layouts | `verify`: redundancy 0 |
| Handover spans a stop | One stop point at a time | The freeze ended early, and failed |
| Old controller disk | Formation waits for every node | Oracle: a reported freeze vanished from the record |
| Late commit | Records are written by compare-and-swap | Oracle: a cut of generation 1 was committed in generation 2 |
| Plain write on a dead node | The first plain write after each cut is recorded | Oracle: a rollback discards a plain client's store |
| Suspended reader | A lapsed lease blocks accesses (in the simulated mapping) | Oracle: a stale load |
| Power-off after a freeze | A silent node that owns nothing is left out | The freeze failed |
| | No rollback while frozen | The generation changed |
| Two pages | A waiting thread holds only lower pages | 61 ms of virtual time, against a limit of 5 ms |
| Yield beside a collective | A request to yield is withdrawn | The checkpoint failed |
| Checkpoints after a crash | A failed job's last good cut is retained | No retained cut could resume the job |

All removals were repeated on later code, with the same findings. The removal of "a stopped node admits no write" at first escaped: in
that script the stop parks the faulting thread before the grant arrives, and nothing wakes it until the thaw. The check existed, but
no scripted write began during a stop. `OwnerTriesToWriteDuringAStop` has one.

Each regression test was also run with its fix removed. The first test of the segment size passed without its fix, and was replaced by one
of `FragmentStorage` alone. The first versions of two scripts above were too weak. The sweep's passed without its rule, until every sync was slow enough to end between the
stop point and the sweep. The old map's failed only on its probe, until a task kept the leaving holder alive to accept the late stripe.

## What the seeds found
| Bug | Effect |
|---|---|
| A dropped reader joined again before it saw its drop, and kept its copies. | Stale reads, in 2 of 8,000 seeds |
| A leader whose ensemble had lost its majority kept sending heartbeats. | No commit ever again |
| A home missed both the creation and the deletion of a region. | Every later cut failed its checksum |
| A controller that a restore had left out won an election. | Nobody led the generation |
| Eager writeback protected a page before the faulting store retired. | No step boundary during a freeze |
| Two writers took a stored page from each other before either had loaded it. | Livelock |
| A read followed a stale hint to a node that was then dropped. | The thread waited for good |
| A commit expired the cut that a restore had chosen. | Leases stayed suspended |
| Replies to a dropped node were discarded; a superseded restore waited for a dropped node. | Commands with no answer |
| A segment ended inside a batch header. | An unaligned read |
| Every reader of a page had departed, so its invalidation completed before the write waited for it. | The thread waited for good |
| A dropped node kept waiting for the leader's reply to a request of its generation. | An export with no answer |
| Restores on several nodes made each preempt the others' formations. | No leader after a power-on |
| A node that started on a full file system kept a segment size near zero (seed 2790). | No freeze met its deadline |
| A checkpoint began while the commit of a freeze was pending. | A frozen cluster answered freezes with a checkpoint |
| A node that started during an outage expected half the configured deadline from the UPS. | No thaw, ever, with a smaller UPS |
| The mains returned while a node was exiting, or the mark of an outage outlived its thaw. | A freeze that someone relied on thawed |
| A restore listed the members before a detach of three was committed. | It waited for them for good |
| A node heard the start, but not the commit, of the restore that dropped it. | A command with no answer |
| A new ensemble lacked epochs that only exports had used. | A node aborted; epochs must not repeat, since plain writes are recorded by epoch |
| A node joined a cluster of one and got a lease, and the other lost its power before it had sealed that. | Two generations served at once |
| A thaw cleared the alarm before it had its turn, and a later alarm could not complete. | That thaw, and all later ones, waited for good |
| The supervisor read the mark of an outage while the write that cleared it was queued. The first fix waited for the queue once, and a later seed got between. | An operator's freeze thawed by itself |
| A leader without memory heard a node with memory just after its formation. | `restoring` for good, with no advice |
| A new leader inherited an alarm and a reassignment that needed a restarted node. It refused thaws, and the alarm forbade the rollback. | `freezing` for good |
| A node was unreachable when a restore published its record, and answered again in time to refuse its manifest. | A whole cut was reported as lost |

## The fan-out tree
A request may run for minutes, yet a silent relay must be noticed in a few hundred milliseconds. Heartbeats from relays need state at
each relay, and queue without bound towards a partitioned origin. Chosen: long polls of 100 ms through stateless relays. A prompt
request costs one round trip for each node (1,998 messages for 1,000 nodes, and at most 64 peers for any node). After a missed poll the
origin calls the affected targets itself, at the price of up to 32 more links for each silent relay, and avoids that relay afterwards.
Two levels are enough: 4,096 ids make 128 groups.

A paused relay can forward a request arbitrarily late, so expiring the record of a dispatch by time would break at-most-once.
Each delivery instead carries the origin's oldest active sequence number, below which targets discard and refuse.

## Runs
A seed's schedule shifts with the code, so a number identifies a failure only on its own build.

| Code | Seeds | Failures |
|---|---|---|
| Before the fixes to dropped nodes and restores | 13,500 | 19 |
| Before the power events | 40,000, and 51,200 on other machines | 11 and 16 |
| Before the power events, 2 nodes | 3,000 | 2 |
| Before the power events, 1,000 nodes | 4, at about 3 minutes of CPU each | 0 |
| With the power events, before the last fixes | 6,000, a third of them with 3 nodes | 1 |
| The same, 2 nodes with 128 frames | 1,500 | 1 |
| With drops, prefetching and migrations by set, on other machines | 36,000 | 6 |
| After the fixes of five of those: 2 nodes with 128 frames | 4,000 | 0 |
| The same, 1,000 nodes | 4 | 0 |
| After the review's fixes, on other machines | 45,000 | 2 |
| The same, with stricter oracles | 50,000, and 2 at 1,000 nodes | 3 |
| 1300a83, on other machines | 100,800 | 18 |
| 88323dd, on other machines | 102,400 | 6 |
| The same, 3 nodes | 32,000 | 4 |
| 16f8040, after the fixes in [formation.md](formation.md) | 103,730, and 4 at 1,000 nodes | 0 |

Of the 18, five came from a fault injector that destroyed more disks than the redundancy. The others found these bugs:

- `drop_readers` checked a node's roles before it waited for the lease. A node that became a home meanwhile was dropped with its
  directory entries, and a page got two owners.
- A leaving node that restarted was dropped, joined again, and was still reported as detached.
- A restore reported an unreadable cut when a node had slept through the start of the generation.
- The drop of the last active node as a reader crashed the leader.
- A read gave up on a dropped holder that was about to join again, and a thaw waited for a reassignment that could not finish.

The ten failures on 88323dd are in [formation.md](formation.md).

Two of the four seeds at 1,000 nodes first failed to start, with links of 100 Mbit/s: leaders deposed each other every few seconds, probably because the
first record, which every node fetches, keeps the heartbeats from the leader's link. [detach.md](detach.md) has the cause and the fix.

Besides the bugs in the table above, these failures had two causes in the simulator itself.

- About half were one case: every node with memory restarted but one, which was silent beyond the node timeout. The others cannot tell that
  from a power cut that destroyed one machine, so they restore the last cut, as docs/guarantees.md says. The oracle called it a rollback that
  discards a plain write. It now allows the loss only if the injector had silenced each node that has memory, or the leader.
- In a cluster of two, the injector could lose both disks: it damaged one and cut off the sole controller, which then dropped the other.
  It also wiped or damaged the only remaining holder during a staggered shutdown.

An earlier hang with 2 nodes and 128 frames, on a build that no longer exists, did not recur in that corner.

## Reference

These details complete `docs/internals/simulator.md`.

### Events and limits of a seed

The client threads contend for a few pages, sweep runs of pages, execute two-page instructions, call `floe_read` and `floe_write`, or create and delete regions.

| Event | What happens |
|---|---|
| `faulty-alarm` | An alarm in a recovered cluster, with one fault that loses no unsaved write from 8 s before it to 0.3 s after it, and half of the time with skewed clocks. A broken path lasts 7 s, the time that a real link needs to find a relay. |
| `protected-alarm` | Every fault ends, and an alarm comes as soon as the status says `PROTECTED`, whatever detach, join or rebuild is in progress. One disk may then fail or hang. |
| `view-change-alarm` | Under `PROTECTED`, up to three detaches, joins and checkpoints overlap up to four deaths, reboots, partitions and changes of leader, and an alarm. Each starts at a random phase of a protocol: a new type of message, or a commit. A node that dies has only read, or is a present or former host or home that the rule calls droppable. It may instead keep one link, to that moment's leader. Half of the time a second job runs, sometimes only on batteries, whose tasks but one finish early. An alarm with a short deadline is followed through its retries. |

Long faults, `crash` and `disk-damage` strike only two nodes, chosen by the seed, since Floe survives the loss of two disks. The
simulator counts the lost disks itself (`sim/lost_disk_counter.h`), including those of dropped nodes, and neither replaces nor damages a
third, or that of the last holder. Any number of disks may be late or unmounted, and each then counts as lost. A sole controller is not both damaged and cut
off for long. A node keeps the seeds of its installation, unless it is no member and all the nodes that it knows of have left.

### Every check

| Check | When |
|---|---|
| A load returns the latest store, and no client accesses its generation once a later one is written. | Each access |
| No page is writable on one node and accessible on another. | Each mapping |
| A node's dirty pages do not grow beyond its limit, and no two owner tables share a page. | Each callback of each node |
| A read is, for each page, the memory at one instant of the call. A refused one-page write has no effect. | Each call |
| An export is the memory at one instant of the call, or that of its cut. | Each export |
| A cut holds every store before its request. None is both committed and reported as failed. | Each cut |
| No store takes effect between a freeze and its thaw. | Each store |
| A freeze thaws by itself only after the outage or the restart that caused it. | Each thaw |
| In a cluster with no other fault, every machine is safe before the UPS battery ends. | 40% of the long outages |
| The freeze completes while the fault lasts. | Each `faulty-alarm` |
| The freeze completes in the time that the status gave as available. | Each `protected-alarm` |
| No store takes effect on a node that has a halt permit, or while such a node is a home. | Each store |
| If every machine halted with its node's permission, the restore has every store. | Each long outage and shutdown |
| A freeze saves a job inside a step only after half of the time of a request has passed, counted across retries and leaders. | Each freeze |
| A cut or a detach is answered by its deadline. | Each reply |
| The record has every cut that was reported completed and has not expired. | Each formation |
| The restored cut is no older than the last one reported completed, unless the operator named it. | Each restore |
| Restored memory is the memory at the cut's instant. | Later loads |
| An automatic rollback follows the loss of a node, and discards no store by a plain client. Nor does a power-on, while any node still has its memory. | Each rollback |
| A job resumes at the step that its memory holds. | Each step |
| An MPI job's ranks restart from one valid save. Its file and output have each record once. | Each step; the end |
| Every node serves, every command is answered, and every thread and the job progress. A restore by the operator is needed only if a node was lost. | After healing |
| A cut completes and survives a power cut, the job finishes, and the whole region is right. | The end |

The oracles are `sim/memory_oracle.h`, `sim/cut_oracle.h`, `sim/boundary_oracle.h`, `sim/ownership_checker.h` and `sim/checked_cluster.h`.
In the scenario with groups, `sim/group_oracle.h` replaces the first two.

### Devices

| Device | Models | Faults |
|---|---|---|
| `MachineClock` | Virtual time | Pause, suspension, rate |
| `NetworkFabric` | Seeded delays, FIFO links, a fairly shared rate for each node and direction | One-way partitions, process restarts |
| `TaskSocketFabric` | Records between tasks | Reset, silence, corruption |
| `SimulatedComputePool` | A random delay, whatever the work | Late and reordered completions |
| `SimulatedDisk` | Rate, sync latency, capacity | Dropped and torn writes, wipe, old copy, corruption, truncation, I/O errors |
| `SimulatedMapping` | Frames, page tables, leases, faulting instructions | Late retries, duplicate fault reports |
| `SimulatedUps`, `SimulatedPowerSupply` | One UPS, and each machine's battery and suspend signal | Outages, a silent server |
| `MetadataService` | Linearizable ensembles that need a majority | Timeouts whose write is applied late or never |

A machine is charged processor time for each page that it protects or frees, and for each page entry that it visits. After an event
of at least 1 ms it runs nothing for that long. A third of the seeds use slices of two pages.

Simulated clients write a few words of each page. So half the seeds, and scripted tests by default, turn compression off, which
loads the disks as incompressible pages do. They turn the cut cache off as often.
