# The fault campaign and its checker

## The problem

The simulator's oracles were written with the system and see its insides. They cannot check the real mapping, leases,
sockets or etcd, and they share their author's reading of the promises. This recorder and checker were designed from the
interface and the design documents alone, by a model that had not read `src/`. `docs/internals/fault-campaign.md` lists the
promises, each with the rule that checks it.

## Decisions

**Unique tags instead of a search.** Checking linearizability in general needs a search over orders. If every write is
unique, each read names its write, and the check reduces to comparing intervals (the approach of Gibbons and Korach for
registers, rederived here, with exchanges added as chains). No search-based checker was tried. The interval check takes
1.1 to 2.7 s for real histories of 0.8 to 1.3 million operations, and 13 s of CPU for a synthetic one of 5 million in
one generation (load average 80 to 110 on 32 cores). Replacing boolean indexing with `compress` took that from 16 s,
which is within the noise of that machine.

**The cut check is exact.** A restored state is valid if reading every register at one instant T keeps the history
linearizable. Each register bounds T from below and above and excludes some intervals, and the intersection must meet
the command's interval. Checking each register by itself would accept a causally consistent cut, which the third promise
forbids. Both checks are compared with an exhaustive search on 5,000 random histories, and 35 planted violations show
that each rule can fail.

**The restored state comes from the clients.** Every recorder reads all registers before it writes, so the first scan
of a generation sees the whole state. `floe export --cut` is checked as well, but relying on it would not test what a
restore maps.

**A generation that no recorded restore explains is automatic**, and must equal the final state of its predecessor.

**Blocks and words are separate registers on the same page.** `floe_write` is atomic only against other calls, so a
plain load of the same bytes may legally see half of it.

**Two `pwrite` calls an operation.** The entry exists before the operation starts, so a write that SIGKILL or SIGBUS
interrupts is in the history with an unknown outcome. A mapped log would be faster but needs a capacity.

## What went wrong

- The first partitions matched only node addresses and passed. `ss` then showed 54 etcd sockets on 127.0.0.1: etcd's
  peers had never been cut off. The rules now also drop those connections by their owning process.
- The first kill scenario waited for `floe up --node` before it restored. In a degraded cluster that command waits for
  the restore, so both now run concurrently.

## Findings

- Before leases existed, `fencing` reported `unfenced-client`: a client that had been paused with its node had stores
  acknowledged 1.7 s after `floe restore --without` returned. The same seed passes with leases.
- `rollback` stayed degraded although only a job had written since a cut that held it. The first guess, that plain reads
  counted as writes, was wrong: it needs no plain client. Only the first cut that holds a job is affected.
  It had written while that cut was being flushed. The scenario passes since that was fixed.

## Errors in the scenarios

- A power cut killed only the nodes with recorders. An earlier power-on had restarted a dropped battery node, so
  `floe up` rightly refused a running cluster. It now kills every started node.
- `fencing` killed the fenced node after healing and expected no degradation. The node had already joined again and
  acknowledged writes. It is now restarted with `floe up --node`, and still no restore is allowed.

## Two jobs in one region

A job once printed wrong values. A restore had gone back to a cut from round 0, which resumed that round's job with about
2 s left to run, and round 4 started its own job 1.9 s later. Both used the region `campaign-job`. Each job now names its
region after itself; the expected values and the schedule are unchanged.

## The last runs

Seed 101 on 8 nodes: a restore through a node that had just restarted reported an unknown outcome, because that node's
needless request to join counted as a drop. It no longer does.

Seed 102: a new leader listed a dead node as active until its first heartbeat timed out, so the campaign went on without the
restore and then waited for a detach in a degraded cluster. A node that the leader has never heard from is now unreachable.

Seed 103 on 16 nodes (and 206, 207 and 208 on 8): the `rollback` scenario ended `degraded`. The record of plain writes was
suspected, and was right. The killed node ran none of the job's six tasks, so the job finished 2 s later, before the node
timeout. The scenario then let its plain clients write, and restarted the node. That node had only clean pages, but it was a
home and a holder, so it could not be dropped. It now is (`dropping-nodes.md`).

Seed 205 on 8 nodes, and one of eight runs of the `fencing` group: `floe up --node` saw a dropped node as detached, and
killed it just after it had joined again by itself. The command now sends SIGTERM first, after which the node exits before
it joins or detaches itself. A node that dies between its join and its first write is dropped.

Seeds 104 and 108 on 16 nodes: just after a kill the status listed every node as active, so `interrupted-detach` went on
without its restore. The new process had refused the status's heartbeat because it was still starting, and only periodic
heartbeats counted as missed. Every refusal counts now, and the status waits as long as a periodic heartbeat does.

Seed 123 on 16 nodes: a freeze reported `unknown` while etcd was slow, and the status said `running` until the commit landed.
The scenario therefore never thawed. The status now says `freezing` for as long as that commit keeps writes stopped.

## The check after the changes to the control plane

A model that had not written the system listed the promises from the documents again. The campaign never silenced a majority
of the controllers and never checked regions. Every node wrote, so the drop of a home was rare, and it had no late starter,
SIGTERM or `--cut`. Eight scenarios and the rule `wrong-region` now cover these, also on three nodes. The checker reported
each of eight corruptions of a real history, and each of three wrong expectations of a region.

| Found | Outcome |
|---|---|
| `floe restore --without` two of three controllers hung if the third still led (12 of 12 runs). | Fixed in 6b7158d; 15 of 15 runs restore. |
| A detach was refused for disk space when the leader paused. | Fixed in f011446. The race was seen once, and not again. |
| `--without` a majority that still runs behind a partition leaves two generations that acknowledge writes. | No lease can prevent it. `docs/guarantees.md` says so, and `fencing` names only a minority. |
| A power-on of four members with one empty disk and one silent node waits for `--without`. | The page had promised more, and is corrected. |

| Commit | Nodes | Minutes | Rounds | Operations | Result |
|---|---|---|---|---|---|
| 12585c0 | 16 | 31.7 | 220 | 22.5 million | Passed (seeds 301 to 303) |
| 12585c0 | 3 | 32.1 | 221 | 5.6 million | One `no-progress` (seeds 401 to 404) |
| 16f8040 | 16 | 12.7 | 80 | 8.3 million | Passed (seed 501) |
| 16f8040 | 3 | 12.5 | 81 | 2.1 million | Passed (seeds 601 and 602) |

In seed 402, `interrupted-restore` killed two of three controllers and then waited 120 s for `floe restore`, which has no
deadline. The scenario now restarts a lost majority after 30 s, and the command must then return. These runs do not check
unsynced writes, full or corrupt disks, paging, a UPS, or a freeze whose disks are the bottleneck.

## 256 nodes on 8 cores
Ten short runs, of one to five rounds. Four passed, and none broke a safety rule. The other six:

| Runs | Violation | Cause |
|---|---|---|
| 3 | `no-progress` twice, and a freeze that returned 1 s late | After a restore the 512 recorders scan every page before they write, which took 35 s of all cores. `--pages 128` avoids it. |
| 1 | A detach was refused for lack of space while the leader was paused | Fixed: the planner waits for the report of a silent holder. |
| 2 | `ignored-timeout`, by up to 30 s | In the run whose logs were kept, the drop of node 0 made every node connect to every other, and the handshakes starved the machine. Not fixed: the flush of the links also opens the lanes that were never used. |

## Alarms, cold pages and neighbours

A model that had written none of the system listed the promises once more. The campaign had no UPS, no discard, no balanced job
and no page that was written back before its node died. Ten scenarios, and the rules `failed-alarm` and `wrong-result`, now cover these.

An alarm needed no new rule for the data. Its freeze is recorded as completed, and `inexact-cut` then requires every acknowledged
write. If the mains returns, the history gets a thaw and no restore, so any new generation must be lossless. The job with neighbours
agrees on its last step through an allreduce of whether a file exists, so it outlasts every fault, whatever the machine's load.
Both rules can fail: f58a96d gives `failed-alarm`, and a plain client that overwrites two of the job's bytes gives `wrong-result`.

| Found | Cause | Outcome |
|---|---|---|
| Two freezes took 36 s with a node timeout of 30 s. | A second node failed during the drop of the first, which then waited for the node timeout. | Fixed in cd95f8f. The campaign had passed, since its deadline is 60 s, so the matrix now uses a node timeout of 120 s. |
| With a broken link, freezes took 10.5, 10.9 and 17.4 s. The manual said 7 s. | Each link ended at node 0. In the two logs that were kept, that node led, and retried its writes to etcd, whose traffic is not relayed. | The manual is corrected. |
| `predicted_freeze_seconds` was 103 to 186 s, for a few MB, in some reports of `floe up` for a node that had just started. | From reading `predict_flush_time`: a node with no measured rate yet counts as 1 B/s. | Open. No alarm after `PROTECTED` interrupted a job. |

Errors in the new scenarios:

- They asked a partitioned node 0 for the status, and so missed two freezes that had completed in 9 and 12 s. The operator now uses a survivor.
- Faults up to 0.3 s after the alarm often missed a freeze of 0.1 s, so f58a96d passed. Two thirds now precede the alarm.
- `floe up --node` rightly refused to restart a node that had just rebooted into a frozen cluster. A victim that runs must now join by itself.
- They waited for a writer to have no dirty page, but a node leaves up to 31 cold pages dirty. Of ten writers that stopped 0.5 s
  apart, two kept 10 and 27 pages.
- On tmpfs the redundancy is rightly 0, so the former example with `/dev/shm` could not pass.

The whole matrix on 6700c20 (seed 4) ran 98 rounds and 12.7 million operations in 290 s, at a load average of about 160 on 32 cores.
Eleven of its twelve campaigns passed. The other had one `missed-deadline`: a freeze with a deadline of 0.5 s reported 0.40 s, but its
process took 2.9 s, while the six clusters of 16 nodes were starting. The campaign's own process was starved too: its partition of at
most 2 s lasted 7.4 s. The limit is unchanged, so the matrix needs an otherwise idle machine.

## The parameters and requirements of each scenario

These details were moved here from `docs/internals/fault-campaign.md`, which defines the terms.

### Load

It prints `PASSED`, or each violation and the directory that keeps the history and the nodes' logs. A seed repeats the
faults and their parameters, but not the timing. `tests/campaign/test_campaign.py` runs a short campaign in CI,
of the scenarios up to `reader-loss`, and of `alarm`, `alarm-laptop` and `stencil`.

In `stencil` and the `alarm` scenarios that job has 12 tasks with neighbours. It checks every byte that it reads, discards pages
in its steps and in a cut callback, and writes zero, numeric, repetitive and random pages, for each of the store's encodings.
Its load is uneven and shifts, so with `--cores-per-node 1` its tasks keep moving.

### Scenarios

| Scenario | Fault | Also required |
|---|---|---|
| `freeze`, `restore` | Checkpoints, freezes, exports of their cuts, thaws, repeated restores | A frozen space serves reads |
| `detach` | Nodes are detached, killed and wiped; the same or new ids join | No rollback, no missing fragment |
| `power-cut`, `power-cut-disk-loss` | Every process is killed; in the second, disks return empty or old | |
| `short-pause`, `short-partition` | SIGSTOP, with or without the clients; dropped packets, one way or both | No rollback |
| `long-pause`, `long-partition` | The same, for longer than `--node-timeout` | No operator restore |
| `fencing` | `floe restore --without` a paused or partitioned node, whose clients then continue | |
| `kill`, `kill-process`, `kill-disk-loss` | The machine, or only the node process, is killed; it restarts with the same, an old or an empty disk | |
| `interrupted-restore`, `interrupted-detach` | Machines are killed during the command | |
| `rollback` | Machines are killed while only a job writes | The job finishes with no operator restore |
| `reader-loss` | A read-only battery node is paused with its clients beyond the timeout | Writers continue, with no rollback |
| `quorum-outage` | A majority of the controllers is paused or partitioned beyond the timeout while regions are created and deleted. Sometimes one more node is killed afterwards. | No operator restore before that kill |
| `quorum-kill` | A majority of the controllers is killed while regions change, and restarts with its disks | |
| `drop` | A node that has only read since the last cut, often the leader, is killed, paused or partitioned | Writers continue, with no rollback |
| `silent-detach` | A paused reader or writer is detached, and then resumed | A reader is detached, and stays so |
| `leader-change` | The leader is paused or partitioned during the detach of a node with a task | The detach and the job finish |
| `late-power-on` | After a power cut each node starts by itself, up to four of them late, with empty disks or ones from an earlier round | No operator action |
| `shutdown` | SIGTERM for one node or for all; then a disk is wiped | No write is lost |
| `pinned-restore` | `floe restore --cut` or `floe up --cut` of a cut that was pinned many faults ago; sometimes a node is then killed | No region from after the cut |
| `alarm` | The status says `PROTECTED`. Within 0.3 s of a UPS outage or `floe freeze --alarm`, nodes that have only read, often with the leader, are killed, paused or partitioned. Then the mains returns, or the power is cut and their disks may be wiped. | A completed freeze within 60 s, and no interrupted job |
| `alarm-staggered` | The same, up to 6 s before the alarm. Within 8 s that node returns, or a second one fails. | The same |
| `alarm-broken-link`, `alarm-laptop` | The same, with the link between two writers, or with a battery node 2 s after its last write | The same |
| `alarm-reboot`, `alarm-detach` | As `alarm`, with readers that restart within 8 s, or a writer that is detached and killed | As `alarm` |
| `alarm-disk` | Up to 15 s before the alarm, one disk fails its syncs, hangs in them, or is full. Preloaded libraries do that, so etcd is not affected. | As `alarm` |
| `alarm-writer-loss` | Writers are silent for the first 15 s of an outage, or until the power is cut | A completed freeze if they return |
| `cold-writer-loss` | The only writer is killed once its cold pages are written back. The node timeout and an alarm follow. | |
| `cold-holder-loss` | As `alarm`, once the only writer's cold pages are written back | As `alarm` |
| `stencil` | As tasks begin to move: a restore, a freeze and a power cut, `floe pause`, or the detach, kill, pause or partition of a host | No operator restore, unless a killed host's plain clients wrote |

### Groups

`tests/bindings/test_group_faults.py` is a smaller campaign with three plain clients and two jobs, each in its own group. Its faults are
a group's restore, the death of a client's node or of a job's host, a power cut with or without a freeze, and the death of the leader or a power cut
during a restore. After each, exactly the affected groups must be at their own last cuts, and the others must keep their processes and writes.
`FLOE_GROUP_SEEDS="1 2 3"` selects the seeds.
