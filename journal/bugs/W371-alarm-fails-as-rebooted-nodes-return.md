# W371: An alarm's freeze reports a failure as rebooted nodes return

State: fixed

- **Found by** the simulator, in one of 6,000 new seeds (54005841). Seven nodes with no unsaved write rebooted at an alarm. The freeze reported `failed`
  after 2 s of its 60 s, and so did every retry.
- **Cause.** A restarted node was readmitted only if its seal named the base cut. Three nodes had rebooted between the commit of a checkpoint and their
  seals. They counted as lost disks, which is more than the parity, so no node could be dropped.
- **Fix.** Any seal of the generation will do, unless `members.json` names a later one. If a seal names an earlier cut, the leader first looks up every
  fragment of the base cut in the holders' indexes. Without that check, three machines from old backups would be readmitted.
- **Test.** sim/reboot_during_checkpoint_test.cc.
