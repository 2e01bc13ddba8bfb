# L728: After a detach, nodes that never held a group's page counted as its writers

State: partly fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A node that had written only in one group died at an outage, and another group lost its acknowledged writes.
- **Cause.** Any home may take the pages of a leaving node, so each is in the group's `published_nodes`. A root that replaced the others marked each
  of those that could not take part, because it was writing in another group.
- **Fix.** The old roots stay while such a node relies on them. From 16 roots on, the groups that rely on them save a checkpoint early, which ends
  that.
- **Rejected.** Listing only the homes that took a page. That node would still be marked although its page is on disk. Letting a node publish some of
  its groups, which needs a write gate and a manifest for each group.
- **Cost.** The old roots retain garbage until the group's next cut. Nodes are still marked if the disks are short of space, or from 48 roots on,
  which takes a group that cannot be checkpointed.
- **Tests.** `GroupCutTest.SweepAfterADetachMarksNoWriterOfAnotherGroup`.
  `GroupCutTest.ManyPublicationsMarkNoWriterOfAnotherGroup` is an expected failure for what remains.
