# L60: A node that missed a seal, or machines from a backup, served an earlier cut

State: no fix possible

**Found by** an independent tester (a model), from the documented limit K1.

| Case | Cause | Fix |
|---|---|---|
| One node missed the last seal, and the other disks were unmounted. | A formation waited for empty disks only if it had no cut. | The member files of [L31](L31-old-disks-replace-newer-cut.md) answer for empty disks. A machine without one counts as a possible holder. |
| That power-on never ended once the disks were mounted. | The nodes deferred to a coordinator whose record they refused as a fork. | No fork arises. If an operator makes one, no node defers to it, and the status names both remedies. A failed restore is no fork. |
| Two machines from a backup started before three that had joined later. | Seeds that the record lacks were awaited only for the node timeout. | They are awaited until they answer or are named in `--without`. |

The simulator then lost its exemption for late disks beside old ones, and found two more cases.

- A freeze had one seal, because the other of two nodes was dropped at the alarm. The leader writes a publication with fewer than
  three seals into its member file before it reports it.
- A power-on accepted two unmounted disks as replaced, although a third was corrupt. A restore with no parity left reads every checksum.

A node with an unreadable seal could also overwrite it with an older record. It adopts none that its member file shows to be older.

**Rejected.** Waiting for any three empty disks: the operator would not learn which fragments are missing and which cut is whole.

**Cost.** A restore without two disks reads the whole cut first. A cluster of one or two nodes waits for a seed that never joined.

**What cannot be fixed.** Take machines whose disks, member files and seeds all come from one backup, and that are a majority of the
members in it, while every other node is off. Their state and every message that they receive equal those after a power cut at the time
of the backup, after which they must start. They restore the backup's cut. The other nodes keep the newer one, and refuse to join.
Neither inode numbers nor the clock tell the two apart: a disk image keeps the former, and a cluster may be off for any time.

**Tests.** `StaleState.NodeThatMissedTheLastSealWaitsForTheUnmountedDisks`, `NodeThatWasDroppedAtTheAlarmWaitsForTheOnlyDiskWithTheFreeze`,
`CorruptDiskWaitsForTwoUnmountedOnes`, and `Formation.TwoMachinesFromABackupWaitForTheSeedsThatWereAddedLater`.
`NodeWithALaterRecordKeepsItsDiskFromALeaderWithAnOldOne` shows the refusal once a node with the newer cut is on, which is the first
moment at which the case can be detected. `test_stale_state.py` has the remaining case, as an expected failure.
