# H42: A refused `Inhibit` was never retried

State: fixed

**Found by** an independent tester (a model). The laptop ignored every later suspend.

**Cause.** The node asked once, at its start.

**Fix.** It asks again every 10 s, also after the bus has closed or a request after a resume has failed.

**Cost.** While logind hangs, each attempt blocks the node for up to 500 ms a call.

**Test.** `test_a_refused_inhibitor_is_requested_again`.

A restart of dbus, which a tester named as a lead, closes the bus and so takes this path. A suspend in those 10 s is not delayed. That was
settled by reading, and not run.
