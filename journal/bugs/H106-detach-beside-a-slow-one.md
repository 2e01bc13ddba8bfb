# H106: An urgent detach missed its deadline beside a slow one

State: fixed

- **Found by:** `test_earlier_deadline_overtakes_a_slow_detach_and_every_cut_restores`, in 2 of 9 runs at 45ca5c7.
- **How it showed:** While a node left over a link of 20 kB/s, another node's 3 MiB of fragments were still being copied after 60 s.
- **Cause:** The copies had ended, but their commit needs the placement lock. A sweep held it, while its marks waited behind the
  fragments on the slow link. In the test, that was the sweep after the last checkpoint, if the link slowed before it began.
  With the rate lowered right after that checkpoint, 3 of 3 runs failed in the same way.
- **Fix:** While a node is leaving, a sweep yields to anything that waits for the placement lock, and starts again afterwards.
- **Cost:** During a detach a sweep may be repeated for each commit of a migration step.
- **Tests:** That test, and `DetachExecution.SweepThatWaitsForASlowHolderYieldsToAnEvacuation` in `sim/detach_executions_test.cc`.
