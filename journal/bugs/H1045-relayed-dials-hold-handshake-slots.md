# H1045: Relayed dials to a dead rack starved every new link

State: fixed, but not run again on 1,000 nodes

**Found by** a run of 1,000 nodes on 40 machines. An alarm while the leader's idle rack of 25 was cut off took 109 s, and 35 s on 3ba315a6. The flush had ended after 11 s.
The drop of that rack took a stop of 77 s, during which the nodes logged 6,800 times `no handshake within 10 s, since other handshakes are slow`.

**Cause.** A view change makes every node ping each dropped holder, and a link that cannot connect tries relays, four times a second on each node. A dial takes a slot of
`HandshakeLimiter` once its peer has spoken ([L706](L706-reconnect-storm.md)). For a relayed dial that peer was the relay, and the dial kept the slot while it awaited the dead target.
Each such slot was overdue after 3 s, so the limit fell to 2, or 0.7 handshakes a second. These dials were the newest and on the control lane, so they preceded all others.
The view change needs new links on the page and bulk lanes, which got a slot only once the relays' backoff had grown.

**Fix.** A dial returns its slot when the relay has answered, and takes a new one when the next node of the route has spoken.

160 local nodes with floe-ocean in a network namespace, of which an idle rack of 20 is dropped by nftables just before an alarm. The builds alternated, on a busy machine.

| Seconds | Before | After |
|---|---|---|
| The stop of the drop | 43.9, 0.4, 49.1 | 0.3, 0.5, 0.4 |
| The alarm | 51.5, 6.6, 55.7 | 6.5, 7.3, 6.7 |

**Rejected.** No relays for a peer that the leader reports as unreachable: the probes through other nodes, by which the leader learns otherwise, need them. A lower priority for relayed dials:
they would still lower the limit, and a broken link would wait for its relay. Not pinging the dropped holders would save most of the 60,000 failed dials, but any other caller would starve the links again.

**Cost.** A relayed link waits for a slot once for each hop.

**Test.** `TlsNetworkTest.RelayedDialsToDeadPeersDelayNoOtherLink`, which fails without the fix. The simulator has no handshakes.
