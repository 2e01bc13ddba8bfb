# X4: A laptop's node obeyed `PrepareForSleep` from any local account

State: fixed

**Found by** an independent tester (a model). A signal from another account detached the node and dropped its inhibitors.

**Cause.** The bus applies a match rule only to broadcasts, and sd-bus does not compare a well-known sender name with a unique
one.

**Fix.** The node ignores signals that have a destination. logind's have none.

**Cost.** None.

**Test.** `test_a_suspend_that_logind_did_not_announce_is_ignored`.
