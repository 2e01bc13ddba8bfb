# H716: A restore without a rack deposed the leader, and the status advised `floe restore`

State: fixed for queues; starved processors were not tested

**Found by** a run on 1,000 nodes, and reproduced by an independent tester (a model) on 32 nodes, with uplinks of 2.5 MB/s and queues of 1.6 s.

**Cause.** Each node read 8 stripes for the rebuild and 8 for the preload at once, which filled the uplinks' queues, so heartbeats took over 3 s. The status then gave the controllers 0.5 s
to answer, beside probes of every member, and advised a restore if they were late.

**Fix.** Reads of whole fragments pass a `CongestionWindow` ([L707](L707-flush-collapses-behind-deep-queue.md)), which starts at 128 KiB. A part of a fragment is probably for a fault, and does not wait. In the simulator
the longest round trip during a rebuild with reads fell from 3.2 to 0.5 s.

The status blames the controllers only after 5 s without a leader, and probes them first, for 2 s. It names `floe restore` only once the node has had no leader for `node_timeout` and its formation lacks a quorum.

**Rejected.** Windows in the migrator and the preload, counted in stripes: one stripe of each from four nodes already fills such a queue. Shrinking by the latency of reads, which includes the holder's disk queue.

**Cost.** The first reads of a generation start slowly: the window doubles with each round of reads that take under 100 ms, and otherwise grows by half every 0.1 s. That cost up to 26 ms in four simulated reloads. The status of a cluster without controllers takes 2 s longer.

**Test.** `CongestionTest.RebuildAndReadsKeepTheQueuesOfUplinksShort`, and `SlowLinkTest` in `sim/slow_link_test.cc`.
