# L103: An alarm's freeze failed if a node was joining

State: fixed

- **Found by:** The simulator: seed 41009064 at 1fbe18e.
- **How it showed:** The status was `PROTECTED`. An alarm came 19 ms before a battery node's join ended, and its freeze was reported as failed 0.2 s later.
  A mains node's join did the same.
- **Cause:** A freeze polls for held jobs before it has the stop point, so it does not wait for a join. The record already named the new
  member, which refused because it had not fetched that record yet.
- **Fix:** After a refusal the freeze has the nodes adopt the record, and polls again, once for each version.
- **Cost:** Two more round trips before a freeze fails because of a restarted node.
- **Test:** `sim/alarm_during_join_test.cc`.
