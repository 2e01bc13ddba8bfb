# L78: A link that drops only large packets is never relayed

State: open

**Found by** an independent tester (a model). A page transfer between two nodes hangs, and every freeze then fails while it stops
the nodes.

**Cause.** A relay is tried only while the link is unconnected, and the handshake fits in small packets.

**Proposed fix.** Use a relay after an acknowledgement timeout with no progress. Not tried yet.

**Test.** `test_the_link_between_two_writers_drops_large_packets`, an expected failure.
