# W4: Two generations acknowledged writes after a restore without a partitioned majority

State: no fix possible

**Found by** the fault campaign (K5), and again by an independent tester (a model). `floe restore --without 0,1` on the cut-off node 2
started a generation, while nodes 0 and 1 went on with the old one.

**Cause.** `--without` was taken as proof that the nodes are off. The controllers that it named were also not added to the silent
ones, so the two groups together could be a majority.

**Fix.** The restore is refused, and a formation waits, while a majority of the controllers may be running out of reach
(`Formation::check_absent_controllers`). A controller is known not to be if it answers, if its machine refuses the connection, or if
the operator says so with `--powered-off`. A refusal counts only if no other omitted controller is silent: a second tester (a model)
showed that a crashed node can restart and form a majority with a cut-off one.

**Cost.** Going on without a majority whose machines are dead needs that option.

**What cannot be fixed.** The majority cannot tell the cut-off node from a dead one, and must go on without it. The cut-off node
cannot tell the majority from dead machines. No message passes between them, so only the operator or a third party can decide. A false
`--powered-off`, or a firewall that answers for running nodes with refusals, still gives two generations.

**Tests.** `test_restore_without_a_silent_majority_of_the_controllers_needs_confirmation` and
`test_a_crashed_controller_counts_towards_a_silent_majority` show the refusal. `test_stale_state.py` also has the false
confirmation, as an expected failure.
