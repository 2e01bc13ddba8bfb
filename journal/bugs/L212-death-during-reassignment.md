# L212: A node that dies during a reassignment defeats the freeze

State: open

- **Found by:** an independent tester (a model), twice in a random campaign.
- **How it showed:** An idle node was killed 0.5 and 0.8 s after a restarted node's readmission. The leader logged `reassigning pages failed`
  twice a second, and the next freeze failed at its deadline.
- **Cause:** After a detach, a join or a readmission, directory entries and jobs move to new homes at a stop point. Once a node may have changed
  its homes, the reassignment must finish. That needs every node, and `check_droppable` refuses a drop until then.
- **No fix was tried.** A drop rebuilds the directory, but it would also have to recover the jobs and the departing nodes' pages that were
  on their way to the dead node, or had reached it.
- **Test:** `DeathDuringReassignment.AlarmFreezesWithoutTheDeadNode` in `sim/death_during_reassignment_test.cc`, a strict expected failure.
