# L36: Damage that had been repaired still barred a drop

State: fixed

- **Found by** an independent tester (a model). A checkpoint completed during a repair. Later, under `PROTECTED`, two idle nodes
  died at an alarm, and the freeze failed.
- **Cause.** The drop used the count of damaged disks in the base cut, which never falls.
- **Fix.** The drop uses the nodes' reports, as the status does. The cut's count applies only to nodes that may have forgotten
  their damage, in a restart or a restore, until their first scrub ends.
- **Cost.** None.
- **Tests.** `TwoIdleNodesDieAfterARepair` in `sim/disk_outage_test.cc`.
