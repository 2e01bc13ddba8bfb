# K37: A cluster of very slow machines makes no progress

State: open

**Found by** the package test, on emulated machines. etcd's leader changed every 20 s, and `floe demo` gave no result.

**Cause.** The election timeouts of etcd (500 ms) and of the leader (about 1 s) are fixed, and shorter than those machines' stalls.

**Not tried.** Longer timeouts would delay every freeze whose leader dies. They could grow after repeated elections.

**Test.** `test_controllers_that_run_in_turn_complete_a_freeze`, an expected failure.

The package test on emulated machines showed it again while their host was overloaded: no etcd ensemble started in time, so a laptop suspended
before it had detached. It was dropped with no loss.
