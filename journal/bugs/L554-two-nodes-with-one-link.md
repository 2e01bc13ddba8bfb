# L554: Two nodes that each reached only one other node stalled a drop and an alarm's freeze

State: fixed

- **Found by** the simulator, once a node kept its one link across a change of leader: seed 289 of `--events view-change-alarm,faulty-alarm,crash`.
- **Cause.** One reached only the former leader, and the other only the present one. Both answered the leader, so neither was dropped, but no single relay reached both.
- **Fix.** Beside the relay of its hint, a link tries its own path to the leader followed by the leader's path to the peer: up to three relays.
- **Test.** `test_writers_reach_only_the_former_and_the_present_leader` on 20 machines.

Three more faults of a node with one link:

| How it showed | Cause | Fix |
|---|---|---|
| Seed 1794: after most controllers had rebooted, no leader formed in 240 s. | That node coordinated the formation, and made itself a controller. etcd's traffic is not relayed, so its member timed out in every attempt. | Such a timeout beside a relayed link counts as a local fault, so the node leads without being a controller (`sim/relayed_coordinator_test.cc`). |
| `test_writer_reaches_only_one_other_node` failed once under load: the node reached 12 peers through its relay, but not the leader. | By its log and the code: it has no hint for the leader, and takes the relayed connections that it has accepted for direct ones, so it tried those at random. | It prefers a relay that works for another peer. No test forces that choice. |
| Seed 3001982: its peer rebooted and another node died, and each attempt of the drop timed out after 60 s. | The next leader had dialed that node, which took the connection for direct. So its path through the leader lacked the first relay, and it reached no home that had not dialed it. A real node could still find its peer at random. | It takes the leader's relay to itself from the heartbeat, as its own to the leader (`sim/relayed_coordinator_test.cc`). No test forces that on real processes. |
