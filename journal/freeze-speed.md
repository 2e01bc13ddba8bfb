# Freeze speed on hundreds of nodes

Nothing above 64 processes had been measured. The suspects were the cluster record, which is broadcast and sealed whole,
the grant per node in each heartbeat, and the five broadcasts of a cut. That guess was wrong: unchanged, 1,000 nodes
started in 10 s, idled on 0.76 cores and froze in 0.4 s. None of those was changed.

## The even flush

The largest gap was 1.2 GB spread evenly over 256 nodes: 3.27 s, 1.68 times the roofline and above the prediction of
2.68 s, where the store's simulator gave 2.52 s. A writer took a holder without a report to have no backlog. So once its own
set had a queue, it overflowed into three other sets that were just as busy. That unbalanced the sets, and on real sockets
also needed up to 48 new TLS handshakes a node during the flush. The handshakes' share is inferred from the gap to the
simulator, not profiled.

Chosen: while most of its own set writes, a writer pings one node of another set, and uses that set only if the node is not
writing. Opening all those links at start-up was not tried, since it would leave the imbalance.

| Seconds | Before | Sample a set first | And abandon a slow disk early |
|---|---|---|---|
| Simulated, `256-even` | 2.52 | 2.26 | 2.26 |
| Simulated, `256-even-slow` | 3.51 | 2.76 | 2.72 |
| Simulated, `12-even-slow` | 3.06 | 3.06 | 3.02 |
| Simulated, `64-even-10x` | 22.51 | 21.58 | 21.58 |
| Simulated, `1000-even` | 1.35 | 1.20 | 1.20 |
| Simulated, `256-one-full-set` | 4.42 | 4.45 | 4.45 |
| Simulated, `64-hot4-slow` | 3.64 | 3.64 | 3.68 |
| Real, even | 3.27 | 2.24, 2.23 | |
| Real, scattered | 2.97 | 1.98 | |
| Real, even with one slow disk | 4.51 | 2.79 | |

The real runs were not alternated, and each figure is one run.

## What failed

The last column abandons a stripe as soon as its pending holder reports under a quarter of the others' disk rate, instead of
after three times the others' latency. It changed the times by about 1% either way, and was dropped.

## Open

- Four hot nodes of 1,000 took 12.9 s, 1.75 times the roofline and above the prediction, while the virtual machine waited
  for its host's processors half as long as it ran. An earlier run did not finish its whole cycle within 80 s. Neither was
  profiled. The writers had been held to 698 of 1,144 MiB, so the start-up probes probably read the links too low.
- Not measured: floe-ocean and 30 detaches on 1,000 nodes, `freeze.py --clean`, and the metadata's share of memory.
- Sixteen writers in one set (`256-one-full-set`) take 1.48 times the roofline.
- Reading back with two lost disks takes 1.4 to 3 times its roofline. It has not been profiled.
- Without limiters, 256 nodes predicted 65 s for a freeze of 2.8 s, probably because their link probes all run at once.
- With 256 tasks of floe-ocean on 32 cores, `floe status` omitted the running job. The leader waits 1 s for the jobs' homes.
