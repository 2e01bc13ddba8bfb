# Tests that left faults out

| Id | What was exempt | Now |
|---|---|---|
| T1 | Faulty alarms spared most controllers, the leader's link, the disks of three nodes, and racks after a join. | All are drawn, as are failing disks, unequal machines and alarms in any state that says `PROTECTED`. They found [L100](bugs/L100-sweep-blocks-flush.md), [L101](bugs/L101-publication-known-only-to-leader.md) and [H100](bugs/H100-restore-during-readmission.md). |
| | | Still spared: hosts of tasks, which hold unsaved writes, and the leader's link if there is no third node to relay it. A short node timeout no longer spares it ([H104](bugs/H104-drop-before-the-relay.md)). |
| T3 | Late disks counted as lost. Long faults hit two nodes, and long partitions are never partial. | Late disks beside old ones are drawn. The rest stays: a node that is dropped takes its disk with it, so a third exceeds the promise, and the simulator has no relay, which ends a real partial partition after 7 s. The campaign's `quorum-outage` and tests/test_outage_network.py cover both on real processes. |
| T4 | Any loss was allowed during an operator's restore. The battery was checked in 40% of long outages. | A loss is allowed only in a restore of the cut that the operator asked for. The other outages have faults of any size, so `protected-alarm` checks the deadline instead. |
| T5 | Six fixes had no test. | 840b073 ([K33](bugs/README.md)) and 8d2dfa2 (`LinkLatency`) have one. Tests written for 5d430e5 and 83fe691 also passed without those fixes, and were discarded. f588f74 and a2d6cb6 were not tried. |
| T6 | The campaign had no full, failed, hung or corrupt disk, and no rack. | `alarm-disk` has the first three, and found [L102](bugs/L102-no-space-for-a-seal.md). |

At a protected alarm a disk breaks only with three controllers and 9 s to spare. The hung disk of a sole controller can need 35 s
([L220](bugs/L220-sole-controller-hangs-in-a-change.md)).
