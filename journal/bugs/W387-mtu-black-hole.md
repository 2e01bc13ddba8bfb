# W387: A port that began to drop large frames left the status `PROTECTED`

State: fixed

- **Found by** an independent tester (a model). Heartbeats are small, so they passed. The alarm's flush did not, and no relay could reach the node.
- **Cause.** Only a new connection proved that its path carries large packets ([L78](L78-large-packets-dropped.md)).
- **Fix.** Every 4 s a node follows a control segment with 9 KiB of padding, and the peer does the same with its next one. That blocks a
  connection on such a path. It is then relayed, or the node becomes unreachable, and the link's error names the MTU.
- **Rejected.** Padding on every link: its cost would grow with the cluster. Smaller segments after a timeout: etcd's connections would stay blocked.
- **Cost.** 2.3 KB/s in each direction for each node. The fault shows after up to 4 s, plus the 2 s of a heartbeat's timeout.
- **Test.** `test_port_that_begins_to_drop_large_packets_ends_the_protection`.
