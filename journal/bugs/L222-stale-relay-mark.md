# L222: A link that had been relayed never served as a relay again

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** In a cluster of three, one link broke and healed. When another broke, no relay was dialed, a read hung, and an
  alarm's freeze failed. It needed both ends of the first link to dial a relay at once, about 1 break in 4.
- **Cause:** Both ends marked the peer as relayed, and kept the connection of the lower id. Only the dialer of a relayed connection
  retried the direct path, which alone clears the mark.
- **Fix:** A node that accepts a connection from a marked peer retries the direct path too.
- **Cost:** One more handshake for each lane, 10 s later.
- **Test:** `test_a_healed_link_relays_for_the_next_broken_one` cannot force the simultaneous dials, so it does not show the bug
  reliably. The tester's script failed in 12 of 12 runs with such dials before the fix, and passed in 6 of 6 after it.
