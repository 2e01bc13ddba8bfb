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
