# One state for each disk

**Problem.** Twelve fields and functions of the record, the cuts and the reports each knew a part of a disk's damage, and each consumer combined
others. L36, L221, L360 and L372 were each a combination that was missed.

**Decision.** A member has `disk_state` and `disk_suspect_version`. They are two fields, because a failed or excluded disk that returns must still be
suspect. A node reports the record version up to which its damage is repaired, so a report that predates the damage clears nothing.

| Option for clearing the state | Result |
|---|---|
| Always a scrub of the whole disk | Rejected. One bad sector would cost a disk of redundancy for nine times the disk's reading time, which is L36 again. |
| The repair of the listed fragments | Chosen while the store that found the damage lives, since its list is then complete. |
| A scrub alone, after a restart | Wrong: it reads the index, which lacks the fragments of an old disk. |
| The leader looks up every retained cut | It misses the stripes that were written back since the last cut. |
| A scrub and the marks of a sweep | Chosen after a restart or a restore. Marks prove nothing during a migration, so they count only outside one. |

During a migration a holder cannot tell a lost fragment from one that was written under another layout. A verifier sees all layouts, so it
notifies the holders of the most complete one if none is whole.

**Cost.** A disk whose damage only a source layout needs stays suspect until that migration ends. A cut of a release that only counted
its damaged disks makes all disks suspect until their scrubs end. Damage that a process finds less than a heartbeat before it dies is not recorded.
