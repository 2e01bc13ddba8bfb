# L420: A short alarm waited for a node that had been dropped

State: fixed

- **How it showed.** An alarm of 8 s failed, although the dead node had been dropped after 6 s. Its retry completed.
- **Cause.** With less than `kAnswerTimeout` left, `poll_unheld_jobs` asked the dead node too, and that request outlasted the drop.
- **Fix.** The request ends as soon as one of its nodes is no longer needed, and is repeated without it.
- **Test.** `ShortAlarmDoesNotWaitForADroppedNode` in `sim/idle_host_test.cc`.
