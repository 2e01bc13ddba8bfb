# Recognizing a copied node

## Problem
A copy of a node's directory voted like the original. Across a partition both completed a majority ([L57](bugs/L57-duplicate-node-id.md)),
and a majority from a backup restored an earlier cut ([L60](bugs/L60-power-on-serves-earlier-cut.md)). A cluster that was moved or copied
as a whole must still start.

## Options
| Evidence | Result |
|---|---|
| The inode, birth time and change time of a file that is written once | `chown -R` changes the change time of an original. `rsync` skips that file, since it is unchanged, while it puts an old seal back. |
| The same in the seal | Every replaced data disk and every stored fixture would be a copy, although `members.json` already shows whether a disk is old. |
| **Each version of `members.json` contains its own inode number and birth time, and the machine id** | Chosen. Every version is a new file, so an old one that overwrites it in place does not match either. It costs one `statx` for each write. |

| Consequence | Result |
|---|---|
| A flag in the node, cleared when it is admitted | The original would still count after its copy had replaced it. |
| A new disk id | A moved cluster would lose every fragment. |
| **A new instance id, which the record names for each member** | Chosen. A formation counts a node with another id as silent, unless no node is silent. |

A join carries the id, which saves a second change of the record. With that change, the freeze of `QueuedGrantsTest` took 4.4 s, against
2.8 s before it (one simulation each; the cause was not traced).

A missing file counts as a copy, since a reinstalled machine may have an old disk. The file of an earlier release has no fingerprint, and
its record has no ids, so an upgrade waits for no node.

## Limits
- A block image or a snapshot keeps the inode and the birth time. Only another machine id reveals it.
- A node that cannot write its directory has the id 0, which the record takes as unknown.
- A machine whose id changes at every boot is a copy at every power-on, which then waits for all members.

`models/formation.pml` fails without the rule.
