# W332: `floe down` reported the redundancy of a disk that was gone

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** `floe down` reported a redundancy of 2 just after a node was killed and wiped.
- **Cause:** A frozen cluster repeated its cut's redundancy, lowered only for disks that their nodes had reported. Without a leader,
  `floe down` took it from the record alone.
- **Fix:** The report counts silent nodes as lost, as the status does, and a request to a frozen cluster first polls the nodes. Without
  a leader, a local member with no readable seal counts as lost.
- **Cost:** Such a request takes up to 2 s longer if a node has just died. An alarm does not poll.
- **Test:** `RepeatedFreezeCountsANodeThatHasJustDied` in `sim/status_test.cc`, and `test_down_without_a_leader_counts_a_wiped_disk`.
