# H22: A suspend during a join was ignored

State: fixed

**Found by** an independent tester (a model). The laptop became active with no inhibitor, and accepted writes.

**Cause.** The announcement was handled only if the node was attached at that instant.

**Fix.** The node detaches as soon as the join completes, and holds the inhibitor for up to 5 s meanwhile.

**Cost.** A laptop that is far from its cluster suspends 5 s later.

**Test.** `PowerExecution.SuspendThatIsAnnouncedDuringAJoinDetachesTheLaptop`.
