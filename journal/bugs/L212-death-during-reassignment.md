# L212: A node that dies during a reassignment defeats the freeze

State: open

- **Found by:** an independent tester (a model), twice in a random campaign.
- **How it showed:** An idle node was killed 0.5 and 0.8 s after a restarted node's readmission. The leader logged `reassigning pages failed`
  twice a second, and the next freeze failed at its deadline.
- **Cause:** After a detach, a join or a readmission, directory entries and jobs move to new homes at a stop point. Once a node may have changed
  its homes, the reassignment must finish. That needs every node, and `check_droppable` refuses a drop until then.
- **A fix was written, but not merged,** for lack of time to test it on real processes. It changes about 200 lines of the drop and of the
  hand-over of jobs, and adds three fields to the link protocol:
  1. The reassignment gives its turn to the drop, and the cluster stays stopped between the turns, under a new leader too.
  2. The drop rebuilds the directory on `next_homes` without the lost nodes. Rendezvous hashing moves nothing that has reached a survivor.
  3. The survivors repeat `ReassignRequest`. A departing node keeps the locations of the pages that it gave away, by `reassignment_version`,
     and the homes adopt those without an owner before any hand-over image. A hand-over that is acknowledged after the rebuild must erase nothing.
  4. Hand-overs of jobs to a lost node end. A job whose home or next home is lost, and that no survivor holds, comes from its replica or the base
     cut. A home that is its own backup stores a replica before it sends the job.
  5. The reassignment continues, and detaches the departing nodes.
- **Measured with that fix,** in the simulator only: 2,000 seeds passed, as did several hundred scripted timings of a power cut, reboot or partition
  with pages and jobs in transit. An earlier revision also passed 500 random runs, most with a second fault. One existing test failed:
  `LeaderRestartsInAReassignmentDuringAnOutage` expects a restore, and the fix drops the restarted leader instead. No test was seen to need the
  replica of step 4.
- **Test:** `DeathDuringReassignment.AlarmFreezesWithoutTheDeadNode` in `sim/death_during_reassignment_test.cc`, a strict expected failure.
