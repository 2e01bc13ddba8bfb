# L708: One idle node with a slow port failed another node's freeze

State: fixed

**Found by** an independent tester (a model). With an idle node's port at 0.2 MB/s, a healthy writer missed a deadline of 20 s. With that node dead, it needed 6 s.

**Cause.** The writer sent whole stripes to the slow node as a relay, and waited for each for 120 s. Its pings were answered, and a relay was excluded only
after its reply. As a holder, the node was chosen again after each timeout, since it answered pings and reported a fast disk.

**Fix.** A relayed stripe is written again, directly, once it has taken three times as long as recent stripes and at least 0.9 s, and its relay is excluded for a
minute. Each completed stripe permits one such rewrite, so a writer whose own link is slow wastes one stripe and not its window. A holder that keeps straggling
counts as a slow disk, for four times as long as it has straggled, up to 30 s.

| Simulated flush of 168 MB at 50 MB/s; 6, 10 and 12 nodes | Before (s) | After (s) |
|---|---|---|
| The idle node is dead | 4.0, 3.9, 3.9 | 4.0, 3.9, 3.9 |
| Its port has 0.2 MB/s | 110, 83, 67 | 4.4, 4.3, 4.1 |
| Its port has 2 MB/s | 8.7, 6.5, 5.8 | 4.2, 4.2, 3.9 |

So a slow node still costs up to 0.5 s more than a dead one.

**Rejected.** Marking a holder by the network time of its acknowledged fragments. The writer does not see those that relays send, so the last row took 6.4 s.

**Cost.** An abandoned stripe is garbage until the next sweep. Stripes that avoid a holder of a small set are narrower, within the bounds for a slow disk.

**Test.** `SlowIdleNodeTest` in `src/store/congestion_test.cc`; its three cases fail without the fix. The tester's script passes, with five freezes of 5.8 to 6.4 s.
