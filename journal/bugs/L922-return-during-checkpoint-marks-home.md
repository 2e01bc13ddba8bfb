# L922: A laptop's return of saved pages made an idle home a writer

State: fixed

- **Found by:** Seed 1704 of the simulator, once its protected alarms had new draws.
- **What happened:** A laptop returned its idle pages while a checkpoint was flushing them. The receiver, which no client had written on, then counted as changed after that cut. It died during an alarm, which failed.
- **Cause:** The laptop asked only whether it had changed the group since the last completed cut.
- **Fix:** While a cut is saving a group, the laptop returns that group's pages only if it was marked since the cut began, or before a suspend.
- **Limit:** A return that began before the stop point, or follows a write during the cut's wait for a step, can still mark the receiver. See [H610](H610-returned-pages-change-group.md).
- **Test:** `FreezeEvidenceTest.LaptopDoesNotReturnThePagesThatACheckpointIsSaving`.
