# H111: Exports can make a detach miss its deadline

State: open

**Found by** the simulator, from a tester's (a model's) lead. On six disks of 2 MB/s, a detach of 117 s did not end in 280 s while one
node exported without pause. It failed cleanly, and nothing was lost.

**Likely cause.** A holder serves each node's reads in order, so that node's copies for the detach wait behind its export's reads.

**Not tried.** A separate flow in `ReadScheduler` for a detach's reads.

**Test.** `test_exports_do_not_make_a_detach_miss_its_deadline`, an expected failure.
