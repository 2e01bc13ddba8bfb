# L940: A pause succeeded after a failed signal save

State: fixed

Found by an independent tester (a model), by reading. The work since the last save was gone, and `floe pause` exited with 0.

**Cause.** The ranks of such a job have ended either way, so the pause went ahead.

**Fix.** The job still pauses, since the end of an allocation needs that. The command exits with 1 and gives the save's failure.

**Rejected.** Running on recovers no work.

**Cost.** None.

**Test.** `test_pause_reports_a_failed_signal_save`.
