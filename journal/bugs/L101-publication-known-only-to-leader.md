# L101: A repaired disk served an earlier cut after the leader's reinstallation

State: fixed

- **Found by:** The simulator, once it drew a failing disk at the alarm.
- **How it showed:** One disk of three failed, and the power ended just after the freeze. With that disk repaired, the leader reinstalled and the
  third disk unmounted, the power-on restored the previous cut and did not wait.
- **Cause:** A publication with fewer than three seals was in the leader's member file alone until the next heartbeat ([L60](L60-power-on-serves-earlier-cut.md)).
- **Fix:** Every node that answers stores such a publication in its member file before it is reported.
- **Rejected:** Waiting whenever an empty disk may have had a later seal. Three nodes would then need an operator after most losses of a disk.
- **Cost:** One more round trip for such a publication, and at most 0.5 s if a node has just fallen silent.
- **Test:** `StaleState.RepairedDiskWaitsForTheFreezeThatItMissedWithoutItsLeader`.
