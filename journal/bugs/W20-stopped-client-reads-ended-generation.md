# W20: A client that was stopped across a power-on loaded an overwritten value

State: fixed

**Found by** an independent tester (a model): SIGSTOP, `floe down`, `floe up`, a write and SIGCONT, all within one lease.

**Cause.** A power-on waited for no lease. But if only the nodes' processes have ended, a stopped client keeps its mapping and its lease.

**Fix.** Each client holds a duplicate of its node's lock on the socket's directory until it has revoked its mapping (`ClientLock`). The
next process reports whether that lock is held, and the power-on then waits for the lease. It also waits for the lease of each node
that it leaves out, and for those of an earlier release.

**Rejected.** Always waiting would add 7 s to every power-on. Truncating the frames at exit does not cover SIGKILL.

**Cost.** About 7 s in those three cases. A program that keeps an earlier libfloe takes no lock, and is not covered.

**Tests.** `test_client_that_is_stopped_across_a_power_on_cannot_use_the_ended_generation` and
`StaleState.PowerOnOutwaitsTheLeaseOfANodeThatIsDeclaredAbsent`.
