# L769: The one save signal was lost, and no later cut saved the job

State: fixed

Found by an independent tester (a model). MPICH's own handler of SIGUSR1 consumed it, or a wrapper's trap had made the agent believe in a receiver
that an `exec` removed. An alarm then returned the job to step 0.

**Cause.** The agent latched that the rank handles the signal, and sent it once, even to nobody.

**Fix.** The agent reads the receivers again in each round of a stop, and begins a save only if every rank has one. Until a restart file changes it
sends the signal again: for each new stop, to each new receiver, and every 2 s for USR1 and USR2. A bash with a trap for `EXIT` catches every fatal
signal, so it counts only after 5 s (L949).

The new tests showed a third case: libfloe installs a handler of SIGTERM and SIGHUP when it is loaded, which passed for the model's and killed the
rank. A rank that saves on one of them no longer gets that handler.

**Rejected.** Repeating TERM or INT periodically: GROMACS, like many programs, takes the second and third as orders to stop sooner and to abort.

**Cost.** One pass over the rank's processes in /proc for each round while a stop is pending or no handler exists. A TERM that an early handler of the
same process ignores is sent again only for the next stop.

**Test.** tests/mpi/test_mpi_signal_delivery.py: `test_signal_that_the_library_consumes_is_sent_again` and
`test_cut_during_the_start_of_a_wrapper_saves_the_model`.
