# L550: A freeze slowed the step that it waited for, and then interrupted the job

State: fixed

- **Found by** a tester (a model), once. `floe-workload dirty --pattern=uniform` with steps of 0.8 s reproduces it on an idle machine.
- **How it showed.** An alarm of 12 s waited 8.9 s and cut in mid-step, in 2 of 4 runs on 8 cores and 4 of 4 on one core.
- **Cause.** The early flush write-protected every dirty page each 50 ms. A job that writes each page many times in a step then spent its time in faults.
- **Fix.** The period grows eightfold after each period in which most newly dirty pages had been flushed early before. A writer of new pages keeps 50 ms,
  and a stop of the writes resets it. See [the alarm rule](../alarm-rule.md#the-early-flush).
- **Test.** `sim/early_flush_test.cc`.
