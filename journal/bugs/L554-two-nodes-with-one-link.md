# L554: Two nodes that each reached only one other node stalled a drop and an alarm's freeze

State: fixed

- **Found by** the simulator, once a node kept its one link across a change of leader: seed 289 of `--events view-change-alarm,faulty-alarm,crash`.
- **Cause.** One reached only the former leader, and the other only the present one. Both answered the leader, so neither was dropped, but no single relay reached both.
- **Fix.** Beside the relay of its hint, a link tries its own path to the leader followed by the leader's path to the peer: up to three relays.
- **Test.** `test_writers_reach_only_the_former_and_the_present_leader` on 20 machines.
