# L263: The death of an idle home failed a job with neighbours

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** The home's release that ends `floe_set_neighbors` reached only some hosts, and the home died. The job ended
  `failed`, with no rollback. Every assignment repeats that exchange.
- **Cause:** Only the home had all edges, so its successor could not repeat the release.
- **Fix:** Each host keeps its tasks' declarations until the next assignment. The new home rebuilds the edges from them.
- **Cost:** 8 bytes on the host for each task and each neighbour that it names.
- **Test:** `HomeDiesWhenOnlyOneHostHasLearnedItsNeighbors` in sim/job_outage_test.cc.
