# L308: Three hung or failed disks defeated an alarm's freeze

State: partly fixed

- **Found by** an independent tester (a model). The disks of three controllers of six or eight nodes hung. A new ensemble formed, but the freeze never began.
- **Cause.** A publication waits while more than two nodes that answer have not sealed it. It also counted disks that had already been given up as failed.
- **Fix.** Those count no more than disks that return errors. Three other nodes must still seal the record.
- **Test.** `DisksOfThreeControllersHang` in sim/controller_outage_test.cc.
- **Beyond the fault model.** If three of five disks fail, the leader's among them, the freeze still fails. A publication does without only a minority of disks whose failure
  the record lacks. Three lost disks exceed the two parity fragments, so no code of this rate keeps the saved pages: that is beyond the fault model, and the freeze reports its failure.
  Removing the rule of the minority alone did not complete it. `FreezeCompletesIfMostDisksFailWithTheLeaders` is the expected failure.
