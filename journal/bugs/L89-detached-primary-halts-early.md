# L89: A detached node permitted its halt in mid-freeze after the members had changed

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The machine of the UPS server said "safe" at once, and its halt switched the UPS off.
- **Cause:** It asked only the controllers of its old record and its seeds, which had all left.
- **Fix:** A detached node that watches a UPS asks a member for the current controllers and a sample of the members once a second. The check for a halt also follows such referrals. Waiting for the deadline whenever no member answers would drain the battery after every ordinary halt.
- **Cost:** One small request a second from each such node.
- **Test:** `DetachedPrimary.HaltWaitsForMembersThatJoinedAfterItsDetach` in sim/laptop_halt_test.cc.
