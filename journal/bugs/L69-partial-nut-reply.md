# L69: A partial NUT reply raised the deadline from 10 s to 240 s

State: fixed

**Found by** an independent tester (a model). A slow server gave only `ups.status` in time. Writers then dirtied more than the
battery could save.

**Cause.** A timeout counted as a variable that the UPS does not have.

**Fix.** A missing runtime or charge keeps its last value, and a partial reply gives `UNPROTECTED`. Its status still counts, so
that it can announce an outage.

**What failed**, as a second tester (a model) showed. Keeping the last runtime without condition hid a falling charge, and blocked the thaw if the runtime vanished while it was low. It is kept only within an outage or for a partial reply. Otherwise the last runtime on the mains bounds the deadline that the charge scales.

**Cost.** None.

**Test.** `UpsTrackerTest.AMissingValueKeepsTheDeadline`, `test_a_reply_that_ends_after_the_status_keeps_the_deadline`.
