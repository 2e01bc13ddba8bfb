# X350: Idle connections to the link port delayed a node's peers

State: partly fixed

- **Found by** an independent tester (a model), and repeated by a developer (a model). With 5,000 idle connections to each link port, a power-on
  of three nodes took 41.1 s instead of 1.6 s. Established links were not affected, but a freeze that needed new ones would have waited too.
- **Cause.** A node runs at most 1,024 incoming handshakes, each for up to 10 s. Further connections wait in the kernel's backlog, in order.
- **Fix.** At that limit it closes the connections that are 1 s old and have sent no byte. The same power-on took 5.6 s (one run each, on a busy machine).
- **Cost.** At that limit, a peer that gets no processor time for 1 s after it has connected must dial again.
- **Remains.** Connections that send a byte and then stall, and more than 1,024 new ones a second. Before its handshake has ended, nothing tells such
  a client from an overloaded peer, which would have to repeat its work.
- **Test.** `test_idle_connections_delay_no_handshake` in tests/test_link_port.py, whose case with one byte is an expected failure.
