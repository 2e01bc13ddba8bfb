# L662: A freeze on two nodes completed with one seal

State: open

- **Found by:** Seed 7003136 at 81981bc8. It has no scripted test.
- **What happened:** A detach left two nodes. Under packet loss a freeze completed while only node 0 had its seal. The power failed and that disk was wiped.
  The power-on rightly waits for it. `--without 0` would probably restore an earlier cut, so the freeze is lost.
- **Probable cause:** `is_bypassed` in the broadcaster leaves out a node that is silent for 5 s during a freeze, which reduced the required seals to one. The reported redundancy ignores the seals.
- **Proposed fix:** Require one seal more than the redundancy, or report the lower redundancy.
