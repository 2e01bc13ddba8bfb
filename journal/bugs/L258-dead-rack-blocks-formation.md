# L258: A dead rack and one controller's reboot defeated the freeze

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** An idle rack of 3 of 24 nodes died at the alarm, and a reboot or an exit of etcd ended the ensemble's majority.
  No leader was formed, and every write since the last cut was lost.
- **Cause:** A formation did without at most two mains nodes, since three could have the only seals of a record.
- **Fix:** From 24 nodes on, if half are on the mains, more than an eighth of them seal each publication and each formation's
  record. A formation that continues the generation may thus do without an eighth, if a majority of the controllers has its seals.
- **Cost:** A formation sends its record to an eighth of the nodes and four more, not five. A publication already went to all.
- **Test:** `RackDiesAndAnotherControllerFails` and `FormationOfALargeClusterIsSealedBeyondOneRack` in
  sim/controller_outage_test.cc. sim/dead_rack_test.cc has the death of the leader's rack in a change of the ensemble, and the limits.
