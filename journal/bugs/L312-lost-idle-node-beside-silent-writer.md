# L312: A freeze failed if an idle node was lost while a writer was briefly unreachable

State: fixed

- **Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model). With `node_timeout` 3 s, the leader's link to a
  writer broke as an idle node died. The alarm's freeze reported `failed` after 4.7 s, and its retry completed 2.4 s later. In the simulator, an idle
  node's reboot did the same with the default timeouts.
- **Cause.** A freeze waited for a drop only if all unreachable nodes could be dropped. The writer, which only awaited its relay, could not.
- **Fix.** It also waits if the nodes that are already lost can be dropped, since the others may answer again.
- **Cost.** If the writer is dead too, the failure is reported once it is lost, or at the deadline.
- **Tests.** The two `FreezeWaitsForTheRelayToAWriterAfterAnIdleNode*` tests in sim/broken_link_test.cc.
