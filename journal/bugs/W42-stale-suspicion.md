# W42: An old suspicion made `verify` call an intact cut unreadable

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** On 96 nodes, six holders were dropped and rejoined in turn. `verify` and `restore` then called them silent.
- **Cause:** A drop makes every node suspect the holder. Most never ping it again, and a verification did not ask a holder that had
  been suspected for 8 s.
- **Fix:** Each verification first gives suspected holders 2 s more to answer (`Store::retry_silent_holders`).
- **Test:** `StoreTest.VerificationAsksHoldersThatWereSuspectedLongAgo` in src/store/store_test.cc covers the store's part. A scripted
  execution of 96 simulated nodes did not show the bug.
