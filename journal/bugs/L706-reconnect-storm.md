# L706: Reconnections filled a slow uplink for good

State: fixed

**Found by** a run on 1,000 nodes, and reproduced by an independent tester (a model). After a break of 6 s, the handshakes of a rack behind 0.2 MB/s kept its uplink full for 90 s, and the alarm failed.

**Cause.** Every connection with unacknowledged bytes was closed after 4 s. All links then dialed at once, with about 12 KB each way, timed out together, and dialed again within 0.5 s.

**Fix.**
- A silent connection is now stalled, not closed. Its link dials as before, and so finds a relay as soon as before. If the old connection gets an acknowledgement first, the dials are
  cancelled. It is closed after 16 s.
- `HandshakeLimiter` bounds the handshakes that send certificates or hellos, on the dialer and on the acceptor, which is the only node that knows how many dial it. The limit moves between 2 and 64.
  A slot is taken only after the peer has spoken, so dead and paused peers take none. The leader's handshakes do not wait, and other control lanes come first.
- After a handshake that timed out, a link backs off for up to 2 s on the control lane and 8 s on the others, except towards the leader.

| The tester's script | Before | After |
|---|---|---|
| `no TCP connection`, `no handshake` | 2,561, 962 | 123, 0 |
| The alarm | Fails | Frozen in 3 s |

The three changes were not measured separately.

**Rejected.** A smaller hello changes the link protocol. A limit on TCP connections lets dead peers hold the slots. A longer silence timeout delays the relay of a broken link.
The network does not know the controllers, so they have no priority beyond their lane's; etcd's connections do not pass the limiter.

**Cost.** A link to a peer that was paused through a whole handshake may open up to 8 s after that peer resumes, unless the peer dials first.

**Test.** `TlsNetworkTest.StalledConnectionRecoversWithoutAHandshake` and `HandshakeLimiterTest`. No test in the tree runs the whole storm, which needs shaped network namespaces.
