# L260: One excluded or failed disk ended the tolerance of a rack's loss

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** A small disk among 24 nodes in racks of three was excluded. The status stayed `PROTECTED`. An idle rack died at
  the alarm, the freeze failed, and every write since the last cut was lost.
- **Cause:** The placement measured a rack's eighth against the holders, not the nodes. 23 holders formed one set, with all three
  nodes of each rack.
- **Fix:** The eighth counts every active mains node, and a set may shrink to the ten holders of a full stripe for it. With fewer
  usable disks, the status is `UNPROTECTED` and names the rack. The predicted flush rate uses the same sets.
- **Cost:** A set of ten or eleven holders writes narrower stripes while two of them are silent. A cluster that is already in this
  state moves fragments once.
- **Test:** `FreezeCompletesIfANodeOfAnotherRackHoldsNoFragments` in sim/dead_rack_test.cc, and
  `RackToleranceSurvivesDiskExclusionsOrIsReported` in src/store/placement_test.cc.
