# K42: `floe freeze` returns after its deadline on an overloaded machine

State: no fix possible

**Found by** the fault campaign, at a load average of 160 on 32 cores. A freeze with a deadline of 0.5 s reported 0.40 s, but its
process took 2.9 s.

**Cause.** The command's own process got no processor time.

**Why no fix is possible.** The command enforces the deadline with its own timer, whether or not a node answers. A process that
the kernel does not run can neither start that timer nor exit. The result that it reports is right.

**Test.** `test_freeze_fails_if_no_node_responds`.
