# L770: The save signal killed a rank's child or failed a write

State: fixed

Found by an independent tester (a model). Three checkpoints truncated three snapshots that `gzip` was writing. Twenty lost eight records of a model
whose handler lacks `SA_RESTART`.

**Cause.** Every descendant that caught the signal got it. And a file call that waits for the observer to receive it is interruptible, which a write
to a disk otherwise is not.

**Fix.** The signal goes to the process that has loaded MPI, with the fallbacks in `mpi/save_signal.h`. The agent stops the receiving thread with
ptrace, steps it over an observed call if it is in one, sends the signal to that thread, and detaches.

**Rejected.** Adding `SA_RESTART` from a preloaded library delays the handlers of programs that wait in `waitpid` or `read`. Retrying SIGSTOP until
the thread is in user mode may never succeed for a model that mostly writes. Rewriting the call's result register works only on x86-64.

**Cost.** The signal waits for one file call. A rank that a debugger traces gets it by `kill`.

**Test.** `test_signal_fails_no_write` and `test_signal_reaches_no_child_and_no_wrapper_of_the_model`.
