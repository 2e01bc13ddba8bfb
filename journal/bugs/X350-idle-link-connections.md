# X350: Idle connections to the link port delay a node's peers

State: open

- **Found by** an independent tester (a model), and repeated by a developer (a model). With 5,000 idle connections to each link port, a power-on
  of three nodes took 41.1 s instead of 1.6 s (one run each). Established links are not affected, but a freeze that needs new ones would wait too.
- **Cause.** A node runs at most 1,024 incoming handshakes, each for up to 10 s. Further connections wait in the kernel's backlog, in order.
- **Not tried.** Closing the oldest handshake once the limit is reached. It would have to spare the peers of an overloaded node, which would repeat their
  work, so it could cover only connections that have sent nothing.
- **Test.** `test_idle_connections_delay_no_handshake` in tests/test_link_port.py, whose larger case is an expected failure.
