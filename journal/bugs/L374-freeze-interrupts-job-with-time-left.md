# L374: A freeze interrupted a job 3 s into a deadline of 30 s

State: fixed

- **Found by** an independent tester (a model), with no fault. The job needed 7 s.
- **Cause.** The wait reserved time for the pages that were forecast for the boundary, which in a long step was the whole credit.
- **Fix.** It reserves time for the pages that are dirty, and the credit falls with the remaining time. See [the alarm's rule](../alarm-rule.md).
- **Test.** `AlarmRuleTest.LongStepSavesItsStateAndYields`.
