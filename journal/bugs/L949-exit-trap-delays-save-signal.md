# L949: A trap for EXIT delayed the save signal by 30 s

State: fixed

Found by an independent tester (a model). A freeze with a deadline of 20 s sent no signal to a wrapper that forwards it.

**Cause.** A bash with a trap for `EXIT` catches every fatal signal, so /proc does not show whether it has a trap for the save signal. L769's fix
waited 30 s for a better receiver.

**Fix.** The wait is 5 s.

**Rejected.** No wait, which brings L769 back for every cut during a start. Reading bash's table of traps from its memory depends on its version.

**Cost.** Such a wrapper's save begins 5 s late. If it has no trap for the signal and its model installs no handler within 5 s of a cut, the signal
kills it, and the job returns to its last save.

**Test.** tests/mpi/test_mpi_save_bounds.py: `test_wrapper_with_an_exit_trap_gets_the_signal`.
