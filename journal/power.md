# Power signals

## Problem
An outage comes when nobody is present. The reaction must start within a second, survive the loss of the leader and of
the UPS server, and undo itself, without ever undoing what an operator did. These choices were reasoned, not compared by
benchmark; earlier-figures.md has the figures of the result.

## Who decides
| Option | Verdict |
|---|---|
| Each watcher sends freeze and thaw requests | Not built. A node that sees the mains would thaw while another sees a second UPS on battery. |
| Only the leader polls | Not built. One blocked route hides an outage, and a new leader knows nothing of an outage whose server is now silent. |
| Nodes track, the leader merges | Chosen. Each node's tracker keeps the history, heartbeats carry it, and a new leader has it after one round. |

A heartbeat period reaches 1 s at 1,000 nodes, so a node that sees an outage also sends the leader a one-way alarm. Only
one bit is in the cluster record: that an outage caused the freeze. Without it, a new leader could not tell that freeze
from an operator's.

Each query opens its own connection. That leaves no reconnection state, and 1,000 nodes hold no descriptors in `upsd`.

## When a machine may halt
The first idea was "this node has the seal". It is wrong: the first node to sync could halt while the leader still needs
three seals. So a node waits for a heartbeat that names the published version, or for 5 s of silence if the leader has
halted first.

A thaw can race a halt: `wait-safe` succeeds, the mains returns, writes resume, and the machine goes down with them.
Blocking the thaw after every successful `wait-safe` would make a query change the cluster, so it takes `--halt`.

## Revocation
etcd checks revocation lists by serial number, and the links by node id. Making the serial number a function of the id
lets one signed file serve both. It travels in the cluster record, so a node that was off gets it when it returns.

## What the tests found
- A node that had just joined was granted credit for 482 MB/s on a 2 MB/s link, because until its probe ended the link
  was assumed to match a disk. With a 5 s suspend delay it held 8 MiB dirty where 5 MB is the most. A node now has the
  minimum credit until it has measured its link.
- `floe invite` failed if `cluster.toml` named another `credentials_directory`.
- dummy-ups stopped applying `SET VAR` after `upsd` was killed and restarted, so the tests restart both.
- The upsmon test failed now and then, for two reasons in the harness. upsmon exits if `/run/nut/upsmon.pid` names any live
  process, and `NUT_ALTPIDPATH` does not move that file. And 22 ms after its start it turns `OB LB` into `FSD OB LB`, so the
  harness could wait forever to read back what it had set.
- Debian's apcupsd conflicts with nut-client, so the tests use a mock. The client was checked once against apcupsd
  3.14.14 with its `test` driver: `ONLINE NOBATT` and `1200.0 Minutes` were read as a defect and 72,000 s.

## Commands on a frozen cluster
`floe run`, `pause`, `resume` and `cancel` waited for the thaw, which after `floe freeze` may never come. They now fail at once, as
`floe import` did. The node that forwards the request refuses it. A check in the command would have cost every job a status, which
takes 2 s when a node is silent, and could not tell whether a request that a freeze overtook had been accepted.

## Details moved from docs/power.md

The manual keeps the rules. These are their edge cases and mechanisms, under the headings that they had there.

### UPS servers

Every node polls. Controllers do so five times a second; the other nodes together send a server at most 100 queries a
second. List every UPS on every node, so that the controllers watch them all. A URL that resolves to different addresses on
different machines, or to a loopback address, means a different server on each.

### A falling charge

Some models report `OL DISCHRG` during an outage, and others whenever they are full. So Floe also watches the
charge, and treats these readings as an outage:

| Status | Readings |
|---|---|
| Any | The charge has fallen by 5 percentage points. |
| With `DISCHRG` | The charge has fallen by 2 points, or is 20% or less. If no charge is reported, `LB` (low battery) is set. |
| With `DISCHRG` | The runtime is below the deadline, and has fallen by 5% of it. |

A single decrease may be a recalibration, so the first and last rows need at least two, unless 20% or less remains.
The outage counts from the first decrease. It ends when the value rises, when `DISCHRG` disappears, or after 2
minutes without a decrease. At 20% or less that takes 15 minutes unless the UPS reports a defect, and never happens with `DISCHRG`. A long battery test therefore freezes and then thaws the cluster.

### The deadline

| Power | The deadline is the smaller of |
|---|---|
| On the mains | The configured `deadline`, and the reported runtime. The dirty limit follows it. |
| On battery | The configured `deadline` counted from the last reading on the mains, and the runtime counted from when it last changed. |

Without a runtime, the reported charge scales the configured deadline. With neither, Floe subtracts the time of earlier
outages, and assumes that each second on battery takes ten to recharge. After a power-on it assumes that the last outage has
emptied such a UPS. A runtime that the server stops reporting still bounds the deadline. If the runtime falls while a freeze waits for a step
boundary, the wait ends earlier. A power-on or a restore during an outage freezes before any job begins a step.
After an outage's freeze of a running job, a power-on does the same if a UPS server does not answer within 5 s. The
cluster then thaws once a server confirms the mains, or by `floe thaw`.

A runtime or charge that has only ever been 0 counts as not reported, as does a runtime of 0 above 20% of charge.

### The thaw

A node that
  started during the outage uses the first runtime that it read.

A silent node may have halted, so every thaw waits for it, unless it has no page, has run no step and is no
[home](../docs/concepts.md#nodes), like an idle laptop. If a machine has restarted, its memory is gone, so Floe restores the freeze's cut instead of thawing. After
`node_timeout` it does so without up to two silent nodes. After SIGTERM in a small cluster, or if the freeze stopped a job in
mid-step, it [drops](../docs/guarantees.md#dropping-a-node) those nodes instead if it can, so the others go on.
While any node still has its memory, the thaw reads the cut before it restores it. If the cut is unreadable, it tries that drop, and otherwise fails.
While more than two nodes are silent, such a thaw is refused.

### Halting

| The node | The machine is safe |
|---|---|
| Is detached | At once. With `--halt` during an outage, once the other nodes are safe or silent. It keeps track of later members, unless it is revoked. |
| Has recorded a completed freeze on its disk | Once the leader says that the other nodes have too, or has been silent for 5 s. Not once a thaw or a restore has begun. |
| Is in an alarm that saved only some groups | See [A partial freeze](../docs/groups.md#a-partial-freeze). |
| Cannot record the freeze, since its disk has failed or hangs | Once the leader says that the other nodes have recorded it |
| Has restarted, and finds no running cluster | After 5 s, then as a detached node |
| Is not running | Unknown: exit code 1 at once, or with `--halt` at the `--timeout` |

### Batteries

A node with `battery = true` reads `/sys/class/power_supply` twice a second. It sums the system's batteries, and ignores
those of devices, empty bays and those with no readable charge. It counts as discharging if no charger is online, or if a charge of
10% or less has fallen by more than 1.5% since it last rose.

| The node | When |
|---|---|
| Detaches | Discharging, and either at 10% or less, or with a runtime under 2 minutes plus twice the time to hand over what it holds |
| Detaches | Discharging with no readable charge, and a `capacity_level` of `Low` or `Critical`, or neither a level nor a runtime |
| Starts a checkpoint | That detach is refused, or takes 5 s more than twice its prediction. The detach is tried again after 10 s. |
| Rejoins | Not discharging, and at 25% or more or with no low level; or at 50% or more with 30 minutes of runtime |
| Detaches, then rejoins | logind announces a suspend or a shutdown, then a resume |

An idle laptop can also vanish with no warning. Every 0.4 s a battery node hands the pages that no client has written in that
period to a mains node, preferably one that already has unsaved writes. A large amount takes as long as the link and the receiver's
dirty limit require. Once it owns no page, it can be dropped with no loss. If a silent node or an alarm blocks the pages, it
writes them to the disks instead, with the same effect. It keeps its pages while it runs a task, or if the cluster
has fewer than three mains nodes.

A battery node's dirty limit follows the smallest of the cluster's deadline, its own runtime and logind's `InhibitDelayMaxSec`. Battery nodes
that write at the same time each count on only their share of the disks within that runtime. logind's delay is 5 s by default. A task that does not reach a step boundary or yield in that time cannot move before a suspend.
Its node then stops its accesses, and gives up its pages and read copies. A freeze before the resume interrupts its job.

### UPS servers

- `OL` with `OFF`, `BYPASS`, `OVER` or `RB`; `ONLINE` with `REPLACEBATT`, `NOBATT` or `OVERLOAD`; a low battery with no runtime; an incomplete reply: Keeps running. `floe status` says `UNPROTECTED`.
