# L311: Several broken links of the leader found their relays too slowly

State: fixed

- **Found by** an independent tester (a model) as a lead, and reproduced by a developer (a model). With `node_timeout` 3 s and four broken links of
  the leader, 2 of 13 freezes failed, because a writer counted as lost.
- **Cause.** A node dialed at most one relay in 250 ms, and a link that was refused asked again only at its next direct dial. Links that broke together
  thus got one relay every 2 s, and the leader waits for 9 s. The relay was also random, so one without a path cost 2 s, and could be drawn again.
- **Fix.** The rate limit allows a burst of 16, and a waiting link asks every 500 ms. The control lane tries five different relays 500 ms apart,
  without abandoning the earlier ones. The other lanes first try the relay that works.
- **Result.** The tester's script completed 8 of 8 such freezes, with writers stalled for at most 6.2 s.
- **Cost.** Up to four more handshakes for each peer that hangs or is off, within the same mean rate. None for a peer that refuses connections.
- **Test.** `test_eight_broken_links_of_the_leader_lose_no_writer`.
