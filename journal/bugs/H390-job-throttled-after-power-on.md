# H390: A job stayed throttled after a power-on

State: fixed

- **Found by** an independent tester (a model): 3 steps in 40 s, after 64 a second before the power cut.
- **Causes.** The reloading step counted as a long step, which halved the credit. The reload's reads also lowered the disks' measured rates.
- **Fix.** Credit ignores step times ([the alarm's rule](../alarm-rule.md)), and a batch is not charged for the reads beside it.
- **Gain.** The first change alone gave about 1,300 steps in those 40 s. A simulated job then still ran at 1.7 of 4.25 steps a second
  after a rollback, which the second change ended.
- **Tests.** `DirtyBoundTest.JobWithNeighborsKeepsItsSpeedAfterAPowerCut` and `JobWithNeighborsKeepsItsSpeedAfterARollback`.
