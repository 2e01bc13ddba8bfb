# H111: Exports made a detach miss its deadline

State: fixed

**Found by** the simulator, from a tester's (a model's) lead. On six disks of 2 MB/s, a detach of 117 s did not end in 280 s while one
node exported without pause. It failed cleanly, and nothing was lost.

**Cause.** Nothing bounded the reads of a node's exports together. A holder serves each node's reads in order, and all reads in order
once they have waited for 4 s, so the copies for the detach waited behind them.

**Fix.** While a node is leaving, each node serves one read request of its exports and snapshots at a time. Beside eight exports, a detach
that takes 9.7 s alone took 12.7 to 14.2 s.

**Rejected.** Half of each disk for a detach's reads. The test still failed, and the other reads would come closer to their timeout.

**Cost.** Exports are slower during a detach.

**Test.** `test_exports_do_not_make_a_detach_miss_its_deadline`.
