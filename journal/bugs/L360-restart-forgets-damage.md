# L360: A restart forgot damage found after the last cut, and a thaw discarded the only readable copy

State: fixed

- **Found by** an independent tester (a model). `floe verify` found three corrupt disks in a frozen cluster. After one of those nodes restarted, the status
  was `SAFE` and `floe down` exited 0. After all three restarted, a thaw discarded the readable memory for the unreadable cut.
- **Causes.** Damage was stored only with a later cut, so a holder's restart erased it. The thaw read its cut only if damage was known (L256).
- **Fix.** The record names the process that reported a member's damage. A later process of that node counts as damaged, for the status and for a
  cut's outcome, until it has scrubbed its disk. A thaw that would discard live memory always reads the cut first.
- **Cost.** One read of the cut in each such thaw. With more than two silent nodes it is refused, where it used to begin a restore and wait. One
  commit of the record when a node's damage begins, and one when it ends.
- **The drop.** Its plan first ignored that field. [L372](L372-migration-forgets-damage.md) replaced the field by a state that every consumer reads.
- **No fix is possible** for damage that a process finds just before it dies. Storing the finding takes time, on a disk that is known to be bad or on other
  machines. The state then equals that after a death just before the finding, and the next read or scrub finds the damage again.
- **Tests.** `DropAllowsForDamageFoundBeforeARestart`, `ThawReadsTheFreezeAlthoughNoDamageIsKnown` and `DamageFoundAfterTheLastCutCountsAfterARestart` in sim/failed_disk_test.cc.
  `ThawThatCannotReadItsCutIsRefusedUntilTheNodesReturn` in sim/interrupted_restore_test.cc has the former scenario of
  `ThawEndsAndALaterRestoreIsNotAffected`, which now loses its nodes after the restore has begun.
