# H100: A restore that began during a drop never ended

State: fixed

- **Found by:** The simulator, with unequal machines.
- **How it showed:** `floe restore` just after a restarted node's readmission logged `node 2 did not answer` for ever, although it answered.
- **Cause:** A drop tells the broadcaster not to wait for its nodes. The restore ended the drop, and that list stayed.
- **Fix:** A restore clears the list, as it clears the generation's settings for the leases.
- **Cost:** None.
- **Test:** `InterruptedDrop.RestoreCountsOnAJustReadmittedNode` in sim/interrupted_drop_test.cc.
