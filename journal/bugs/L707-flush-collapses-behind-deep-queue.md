# L707: Behind a deep queue the flush sent its stripes again and again

State: fixed

**Found by** an independent tester (a model). A rack's uplink fell to 0.6 MB/s with a queue of 2.5 s. It sent 53 MB for 14.4 MB of dirty pages, and the freeze failed
after 90 s although it needed 30.

**Cause.** The smallest window was two stripes of the old size, which filled the queue. A ping then took over 2 s, which cancelled every call to its holder. The cancelled
bytes stayed in the queue, and the stripes were sent again behind them.

**Fix.** `CongestionWindow` admits single fragments, and shrinks while the median ping to their holders takes over 250 ms. Fragments wait in the node, where those of an
abandoned stripe are dropped. The timeouts of pings and stragglers grow with that round trip, and a late answer ends a suspicion. The median is of up to seven
holders, so that dead holders do not delay their own verdict. A congested writer uses no relay, whose calls are whole stripes.

| Simulated flush that needs 30.7 s; queue | Before (s) | After (s) |
|---|---|---|
| 0.75 s | 48 | 33 |
| 2.5 s | over 600 | 32 |
| 6 s | 283 | 34 |

**What failed.** A window that follows the delay starves if other traffic causes it: with up to 0.6 s of jitter each way, 16 MB took 296 s instead of 51. The window now takes a
delay that five probes at a small size have not seen fall for the path's own, for a minute. That flush takes 65 s. Raising that base again within the minute let twelve writers push each
other's queue up to 2.6 s. A floor of 60% of the delivered rate needed 35 s to drain a queue of 5 s. Windows on relays, which see too few calls to grow again, made that flush take 112 s.

**Rejected.** Smaller stripes after a timeout. The smallest has 160 KB with parity, so twelve writers would still fill a link of 1 MB/s for 2 s.
Withdrawing packets from a link: the kernel already has most of them.

**Cost.** Six scenarios of `store_benchmark` stay within 1%, except `64-hot4-slow` (3.93 s for 3.83). Seven pings every 0.4 s from a node whose fragments take over 250 ms, and every 0.1 s while its window limits it. A flush under a foreign delay is up to about 30% slower (above).
If most holders of a stripe fall silent at once, their calls fail after 16 s instead of 2.5. The first two stripes of each writer still enter the queue at once, and bytes that a link has taken are still sent.

**Test.** `SlowUplinkTest` and `FlushDrainsADeepQueue` in `src/store/congestion_test.cc`, and `SlowUplinkFreezeTest` in `sim/slow_link_test.cc`, on simulated uplinks whose lanes share a queue.
The tester's script passes: 31 s, and 18 MB sent.
