# H2: A reader got SIGBUS after the drop of the node with the only intact fragment

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** One disk had undetected damage, and the other node was paused.
- **Cause:** The access gave up 8 s after the drop.
- **Fix:** It waits for as long as the placement map still needs the dropped node for that stripe.
- **Cost:** If the node never returns, the access stalls instead of failing.
- **Test:** `AccessWaitsForADroppedNodeWithTheOnlyIntactFragment` in `sim/failed_disk_test.cc`.
