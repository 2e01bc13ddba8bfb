# L60: A node that missed a seal, or machines from a backup, served an earlier cut

State: partly fixed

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

**Machines wholly from a backup.** A majority whose disks and member files came from one backup restored its cut while the other nodes
were off. Such machines now know that they are [copies](../copied-nodes.md), and wait for every member.

**One machine from a backup, and two unmounted disks.** A simulation that drew copies found this. The member files of the two named a later seal,
but the third node denied having sealed it, so that record counted as unpublished. A copy's denial no longer counts. The cost: if a wiped
disk had the only seal of an unpublished record and the other nodes are copies, the power-on needs `--without`.

**What cannot be fixed.** After a block image or a snapshot is put back on the same machine, its state and every message that it receives
equal those after a power cut at the time of the backup. So do those of a backup whose members all answer, and that names none of the
present ones. They restore the backup's cut. The other nodes keep the newer one, and refuse to join.

**Tests.** `StaleState.NodeThatMissedTheLastSealWaitsForTheUnmountedDisks`, `NodeThatWasDroppedAtTheAlarmWaitsForTheOnlyDiskWithTheFreeze`,
`CorruptDiskWaitsForTwoUnmountedOnes`, and `Formation.TwoMachinesFromABackupWaitForTheSeedsThatWereAddedLater`.
`NodeWithALaterRecordKeepsItsDiskFromALeaderWithAnOldOne` shows the refusal once a node with the newer cut is on, which is the first
moment at which a block image can be detected.
`CopiedNode` in the simulator and `test_majority_from_a_backup_waits_for_the_node_with_the_last_cut` have the backups.
