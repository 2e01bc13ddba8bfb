# K37: A cluster of very slow machines makes no progress

State: open

**Found by** the package test, on emulated machines. etcd's leader changed every 20 s, and `floe demo` gave no result.

**Cause.** The election timeouts of etcd (500 ms) and of the leader (about 1 s) are fixed, and shorter than those machines' stalls.

**Tried.** Election timeouts of 1 s and 2 s in etcd, as a doubling after repeated elections would reach. The test failed with each (one run each),
and with 2 s also at a deadline of 60 s. Its round trips take 1.5 s, and a commit is a read and a write, so it exceeds the 3 s of a request. The leader
then resigns after 5 s. The timeouts of requests, heartbeats, leases and formations would all have to grow together, which would delay every freeze
whose leader dies.

**Test.** `test_controllers_that_run_in_turn_complete_a_freeze`, a strict expected failure.

The package test on emulated machines showed it again while their host was overloaded: no etcd ensemble started in time, so a laptop suspended
before it had detached. It was dropped with no loss.
