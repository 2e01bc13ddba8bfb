# X350: Idle connections to the link port delayed a node's peers

State: fixed

- **Found by** an independent tester (a model), and repeated by a developer (a model). With 5,000 idle connections to each link port, a power-on
  of three nodes took 41.1 s instead of 1.6 s. Established links were not affected, but a freeze that needed new ones would have waited too.
- **Cause.** A node runs at most 1,024 incoming handshakes, each for up to 10 s. Further connections wait in the kernel's backlog, in order.
- **A first fix** closed only the connections that were 1 s old and had sent no byte. The same power-on took 5.6 s (one run each, on a busy machine),
  but one byte defeated it.
- **Fix.** At that limit each new connection replaces the oldest handshake of the address that has the most, and that is no peer's. A peer's address
  keeps 16 handshakes until their timeouts, and further ones for 1 s.
- **Cost.** During a flood from many addresses, a node that no member knows yet may have to dial again.
- **Test.** `test_idle_connections_delay_no_handshake` in tests/test_link_port.py.
