# L34: One drop made a second idle node undroppable

State: fixed

- **Found by** an independent tester (a model). The home of a finished job was dropped. Its successor died at an alarm, and the
  freeze failed.
- **Cause.** Adopting any job marked the new home as changed.
- **Fix.** A job that the base cut holds unchanged is adopted with no mark, in a drop, a join or a detach. Any other is
  replicated first, which marks only its backup.
- **Cost.** None.
- **Tests.** `TwoSuccessiveHomesOfAFinishedJobDie` in `sim/job_outage_test.cc`.
