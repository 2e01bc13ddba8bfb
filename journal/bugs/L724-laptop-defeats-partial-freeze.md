# L724: A silent laptop that other groups needed made them lose their writes

State: fixed

- **Found by:** An independent tester (a model), on real processes.
- **What happened:** A suspended laptop had written only group `notes`. It also owned a saved page of `ocean`, or had a read copy that a writer awaited, or had fallen silent during a view change.
  The alarm saved no group, and `ocean` lost its writes.
- **Cause:** `list_needed_nodes` predicted that a cut of `ocean` could do without the laptop. That cut failed, and the same prediction forbade the drop.
- **Fix:** The drop depends on the outcome: an alarm drops the node at [the last moment](L726-alarm-discards-group-too-early.md) unless a cut has saved the other groups by then.
  A cut that is no alarm gives up its stop after 5 s if it has left out a writer, so that it does not stall all groups.
- **Rejected:** Taking the laptop's pages from the last cut, and revoking its copies, without a drop. Each repairs one of the three causes, and changes the page protocol.
- **Cost:** Such an alarm ends late, and discards the laptop's group. Until the laptop returns or is dropped, checkpoints of the other group fail.
- **Tests:** The four tests of sim/group_alarm_test.cc that name L724, and the simulator's `silent-writer-alarm`.
