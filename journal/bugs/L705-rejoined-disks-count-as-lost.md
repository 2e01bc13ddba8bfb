# L705: Disks that had rejoined intact still counted as lost

State: fixed

**Found by** an independent tester (a model). Two of ten machines missed a power-on and rejoined. During the migration to their disks, the death
of one idle machine failed the alarm, and that of a host barred the rollback.

**Cause.** Only the end of a migration clears `lost_slots`, and drops, rollbacks and the status decided by those alone.

**Fix.** While a participant has a lost slot, the leader looks up every live stripe in the holders' indexes: those of the retained cuts, of the published
manifests and of the pages that the nodes own. It repeats that whenever the holders that answer change. Drops, rollbacks and the status use the redundancy
that it finds. The map is unchanged, so the rebuild still treats those slots as unreliable.

**Rejected.** Clearing the slots for a node with the recorded disk id: an old copy has that id too, and a sweep need not deliver its marks to a lost slot.
The scrub as evidence: it reads every fragment, and needs a sweep with all nodes present.

**Cost.** One pass over the manifests and the indexes after a rejoin, and one after each death during that migration. It reads no page.

**Test.** `ReturnedDisks`. Three of its tests fail without the fix, and the fourth checks that disks without their fragments still count as lost.
