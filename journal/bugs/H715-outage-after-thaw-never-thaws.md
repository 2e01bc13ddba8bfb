# H715: An outage just after an automatic thaw left the cluster frozen

State: fixed

- **Found by:** An independent tester (a model), on real processes.
- **What happened:** The UPS went on battery 0.2 s after an automatic thaw. The cluster froze, and stayed frozen once the mains was back.
- **Cause:** `is_power_freeze` was set only if the committed record lacked it. Its removal was still in flight.
- **Fix:** The change is always queued, behind any removal, unless a freeze is already running. It needs no commit if the mark is set.
- **Test:** `AlarmPriorityTest.OutageJustAfterAThawThawsAgain`.
