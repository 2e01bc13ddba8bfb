# L78: A link that dropped only large packets was never relayed

State: fixed

**Found by** an independent tester (a model). A page transfer between two nodes hung, and every freeze then failed while it stopped
the nodes.

**Cause.** A relay is tried only while the link is unconnected, and the handshake fitted in small packets.

**Fix.** Each hello fills a jumbo frame, and the dialer confirms the acceptor's. So neither side adopts a connection on such a path,
whichever direction is broken. A relay is also tried while a dial waits for the hello.

**Rejected.** A small TCP segment size after a timeout: an acceptor cannot set it, and segmentation offload merges the packets again.

**Cost.** 18 KiB for each connection.

**Test.** `test_the_link_between_two_writers_drops_large_packets`.
