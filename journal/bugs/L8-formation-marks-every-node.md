# L8: After most controllers had rebooted, no node could be dropped

State: fixed

- **Found by** an independent tester (a model). Three idle controllers of five rebooted at an alarm, and the freeze failed. It
  also failed if their etcd processes had exited earlier, and one idle node died.
- **Cause.** The marks of changed nodes were only in etcd, so a formation marked every node. Without a majority that had its
  memory, it also assumed a reassignment.
- **Fix.** A majority of the controllers seals each mark before the write is granted, each reassignment before the directory
  moves, and each new region before its reply. A formation that hears from half of the controllers, with their memory or their
  current disks, trusts the record. Sending each node's own mark with its promise was rejected: a node that has restarted has
  forgotten it.
- **Cost.** The first write of each node after a cut, the creation of a region, and the stop of a detach or a join each wait for
  one sync of the controllers' disks.
- **Tests.** `IdleMajorityReboots`, `IdleNodeDiesAfterMostEtcdMembersHaveExited` and
  `WriterThatRebootsWithAllControllersIsNotDropped` in `sim/controller_outage_test.cc`.
