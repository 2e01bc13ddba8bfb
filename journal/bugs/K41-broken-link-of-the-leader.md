# K41: A broken link of the leader delays a freeze by more than 7 s

State: open

Found by the fault campaign. Freezes took 10 to 17 s.

**Cause.** etcd's traffic is not relayed, so the leader retries its writes.

No fix was tried. The expected failure `test_broken_link_of_the_leader_delays_a_freeze_by_at_most_7_seconds` in
tests/test_outage_network.py shows it.
