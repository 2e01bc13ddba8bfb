# H53: After a slow cut callback, no host of the job could detach from the frozen cluster

State: fixed

Found by an independent tester (a model). `floe detach` failed at its deadline.

**Cause.** The callback's `floe_discard` waited for the thaw, and the move waited for the callback.

**Fix.** In a frozen cluster the move goes ahead and kills the processes of the moved tasks. The next step still waits for
the other callbacks.

**Cost.** A moved task's callback may not finish.

**Test.** `test_slow_cut_callback_blocks_no_frozen_detach`.
