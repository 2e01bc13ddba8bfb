# K41: A broken link of the leader delayed a freeze by more than 7 s

State: fixed

- **Found by:** The fault campaign. Freezes took 10 to 17 s.
- **Cause:** etcd's traffic is not relayed. If the link led to etcd's leader, the leader's member served nothing, and the leader retried
  until it resigned. Also, each lane of a link detected the break by itself, once it had something to send.
- **Fix:** After 1 s without an answer the leader uses another controller's member (`control/record_store`). When one lane changes
  to a relay or back, the others follow.
- **Result:** Seven nodes in network namespaces, on a loaded machine, 12 runs each: 6.5 to 8.4 s with the first change alone, and 5.9 to
  6.1 s with both.
- **Cost:** While etcd is slow, each of the leader's reads goes to every controller.
- **Rejected:** Moving etcd's leadership to the leader's member. A transfer drops the writes in flight, just after an election.
- **Tests:** `BrokenLinkTest` in `sim/broken_link_test.cc`; `test_broken_link_of_the_leader_delays_a_freeze_by_at_most_7_seconds`.
