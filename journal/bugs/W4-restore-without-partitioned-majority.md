# W4: Two generations acknowledged writes after a restore without a partitioned majority

State: partly fixed

**Found by** the fault campaign (K5), and again by an independent tester (a model). `floe restore --without 0,1` on the cut-off node 2
started a generation, while nodes 0 and 1 went on with the old one.

**Cause.** `--without` was taken as proof that the nodes are off. The controllers that it named were also not added to the silent
ones, so the two groups together could be a majority.

**Fix.** The restore is refused, and a formation waits, while a majority of the controllers may be running out of reach
(`Formation::check_absent_controllers`). A controller is known not to be if it answers, if the operator says so with `--powered-off`,
or if it has a loopback address at which the kernel lets this node bind. The last counts only if no other omitted controller is silent:
a second tester (a model) showed that a crashed node can restart and form a majority with a cut-off one.

**A wrong guess (W386).** A refused connection counted as proof too. A firewall that rejects connections then gave two generations with
no `--powered-off`. The pid files of a local cluster were rejected as the proof: a command may see only some of the nodes' directories.

**Cost.** Going on without a majority on other machines needs that option.

**What cannot be fixed.** The majority cannot tell the cut-off node from a dead one, and must go on without it. The cut-off node
cannot tell the majority from dead machines. No message passes between them, so only the operator or a third party can decide. A false
`--powered-off` still gives two generations.

**Tests.** `test_stale_state.py` has the refusals of a local cluster. `test_partitions.py` has the firewall, and the false
confirmation as an expected failure.
