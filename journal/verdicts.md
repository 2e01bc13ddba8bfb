# Commands and verdicts that said "safe" too early

## Problem
Checks on real processes found four untrue answers. `floe restore --without 5-7` on eight healthy nodes began a generation,
found the cut unreadable and exited 1, with the live space gone. A power-on restored the cut with the highest id, and so undid
`restore --cut 1`. `floe detach` of crashed nodes succeeded before their fragments were rebuilt. The verdict of `floe status`
looked only at the mode and at the time of a freeze. In each case one value stood for two facts.

## Validating a restore
| Option | Verdict |
|---|---|
| Count the missing disks in the placement map | It reads nothing, but misses deleted and corrupt files, and refuses a small cut that has no fragment on those disks |
| Keep the old generation's memory until the new one has loaded | Not built: two page tables and two stores in each node |
| Read the cut in the running generation, with the absent nodes' fragments counted as missing | Chosen. It is `floe verify`, and the jobs run meanwhile |

The read is a request of its own, so that Ctrl-C during it leaves nothing running. The restore then repeats the cheap check of
the indexes, since a cut may have completed or a node died in between. A restarted node has no store until the next
generation, so if the cut is unreadable without such nodes, the map decides. The automatic rollback had the same fault, and
gets the check of the indexes. The cost of the read on a large cluster is not measured; its bound is the cut's size with
parity, divided by the sum of the disks' rates.

## Which cut a power-on restores
| Option | Verdict |
|---|---|
| Delete the later cuts in the restore | A mistyped id would destroy a completed cut |
| Save a new cut after the restore | A power cut before it completes still undoes the restore |
| Restore `base_cut` | The first guess. A restore that *fails* also sets it, so `floe up --cut 1` with three disks unmounted would abandon cut 2 |
| Restore the `base_cut` of the last generation that ran | Chosen. One more field, set only while restoring |

## Dropped nodes
The record has one state for nodes that left and nodes that were lost. Whether the placement map still names the node tells
them apart, so no state was added. The JSON's four states are fixed, so a dropped node is `unreachable` there until its
disk is no longer needed. `floe down` had marked such nodes as absent too, which kept their intact disks out of the next power-on.
