# L662: A freeze on two nodes completed with one seal

State: fixed

- **Found by:** Seed 7003136 at 81981bc8.
- **What happened:** A detach left two nodes. Under packet loss a freeze completed while only node 0 had its seal. The power failed and that disk was wiped.
  The power-on rightly waited for it, so the freeze was lost with one disk.
- **Cause:** A publication during a freeze left out a node that had been silent for 5 s, which reduced the required seals to one. The reported redundancy ignored the seals.
- **Fix:** The second seal is awaited for the node timeout. The reported redundancy is at most the number of seals less one.
- **Rejected:** Always requiring two seals. No node is dropped from a frozen cluster, so the survivor could never report its freeze or halt.
- **Cost:** If one of two nodes dies during the commit, the report takes the node timeout, and is `unknown` if the deadline is shorter.
- **Tests:** `FreezeOfTwoNodesAwaitsTheSecondSeal` and `FreezeWithOneSealHasNoRedundancy` in sim/freeze_evidence_test.cc.
