# L303: A restarted node that had become the leader never gave way

State: fixed

- **Found by** an independent tester (a model). Idle nodes rebooted and formed an ensemble while the writer was cut off, or could not coordinate after
  its disk had been full. The writer returned with its memory, but the status stayed `degraded`, and the next alarm lost its writes.
- **Cause.** A leader without memory can only restore, and its heartbeats prevented an election and a formation.
- **Fix.** Once a node with memory answers and can coordinate, such a leader stops its etcd member, so that node forms the next ensemble. If it cannot
  coordinate but is a controller, it is asked to campaign.
- **Rejected.** Making the returned node a controller of the existing ensemble. Only a formation in which it votes raises the record's epoch above its own.
- **Cost.** An election for each further controller that must stop, and a formation. The cluster served nothing before.
- **Test.** `MemorylessLeader.WriterThatReturnsKeepsItsUnsavedWrite`. Only the tester's script with full disks covers the campaign.
  `RareExecution.OnlyNodeWithMemoryAnswersJustAfterAFormation` expected `degraded`, and now requires the write in the same generation.
