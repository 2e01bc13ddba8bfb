# L57: A second machine with the id of a running node stalled clients or aborted the leader

State: partly fixed

- **Found by:** An independent tester (a model).
- **How it showed:** A copy of a node started at another address under load. `floe invite` in a directory from a backup issued such an id.
- **Cause:** A link adopted any newer connection, and discarded the packets in transit. `invite` took the next id from the directory alone.
- **Fix:** A connection from an unknown process that is not at the peer's known address waits for a handshake with that address. It is refused if another process answers there, or listens and is paused. `invite` also counts the cluster's members and revoked ids.
- **Cost:** The first connection of a renumbered or relayed node can take 2 s longer.
- **Test:** `SecondNodeWithAnIdIsAdmittedOnlyOnceTheFirstHasStopped` in src/linux/network/tls_network_test.cc, and tests/test_revocation.py. `ClosesOnlyTheConnectionThatViolatesTheProtocol` closes the listener of its raw node 1 before it starts another, since two listeners are this fault.

**Behind a broken link.** A copy that started while the leader's link to the original was broken still failed a freeze. If the known
address does not answer, the handshake is repeated through a third node: `test_copy_of_a_node_behind_a_broken_link_defeats_no_freeze`
in tests/test_outage_network.py. A node that moves to another address while the cluster runs, and whose old machine is off, waits up to
10 s longer for its first connection.

**After a restart.** An independent tester (a model) found that a restarted node followed its seeds to the refused machine, and refused
the member. Its clients stalled, and the freeze failed. A node now takes the record's addresses when it is admitted, and closes any
connection to a process that listens at another address. Tests: `MemberAddressReplacesTheConnectionToASecondNodeWithTheId`, and
`test_restarted_node_uses_the_member_and_not_the_refused_node_that_its_seeds_name` in tests/test_outage_network.py.

**On a running peer.** An independent tester (a model) started a copy and then the original within 0.5 s, while the leader was paused. A running peer had
accepted the copy, and refused the member that the leader admitted. The freeze failed under `PROTECTED`. A node now also takes the record's
address of a member whenever that member's process changes. Test: tests/test_duplicate_node.py.

**Across a partition.** A node and its copy each completed a majority. A copy now counts for no quorum until it has been admitted:
see [copied nodes](../copied-nodes.md), and `test_only_one_side_of_a_partition_with_a_copied_node_acknowledges_writes`.

**What cannot be fixed.** A block image that keeps the machine id is the same node to itself and to every peer.
