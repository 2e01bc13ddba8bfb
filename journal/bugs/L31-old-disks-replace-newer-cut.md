# L31: Old disks started a history that replaced a newer cut

State: fixed

**Found by** an independent tester (a model), from the documented limits K1 and K12. Two of three nodes got old copies of their disks,
and restored an earlier cut while the third was off. After 64 more power-ons the third joined them, and lost the newer cut.

**Cause.** An old copy of a disk looked intact. A fork went unrecognized once its ancestry had been truncated.

**Fix.** `members.json`, which is outside the data disk, names each version before the node acknowledges its seal. A formation that
finds only older records waits for the silent and empty disks (`Formation::check_later_seals`). An ancestry keeps 1,024 formations, and
one that is truncated before a node's last published version counts as a fork.

**Cost.** Each publication syncs one more small file on each node, for which it waits at most 0.5 s. A node that has missed 1,024
formations must be emptied before it joins. [L60](L60-power-on-serves-earlier-cut.md) has the case in which that file is old too.

**Tests.** `StaleState.OldDisksWaitForTheLateNodeWithTheLastCut`, `test_stale_state.py`, and `models/formation.pml`, whose assertion
has no exemption for old or unmounted disks. The tester's case required the two old disks to power on, which is the first half of the
bug. So `Formation.LateNodeKeepsACutThatTwoOldDisksLack` also removes their member files, and then powers on 70 times.
