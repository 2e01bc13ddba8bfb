# L947: The save signal was withheld from a blocked call

State: fixed

Found by an independent tester (a model). A rank that waited in `open` of a FIFO never saved, and a power cut returned it to step 0.

**Cause.** L770's fix stepped the thread over an observed call, with no timeout.

**Fix.** After 1 s the agent interrupts the call and sends the signal. Time in which the call waits for the observer does not count, by
/proc/TID/wchan.

**Rejected.** Classifying the call's file: each call has other arguments, and a path may change meanwhile.

**Cost.** Such a save begins 1 s late. On a kernel that hides wchan, a call that waits 1 s for the observer can fail with EINTR.

**Test.** tests/mpi/test_mpi_save_bounds.py: `test_signal_interrupts_a_blocked_open`.
