# L44: A detach was admitted by the configured deadline, not the UPS's runtime

State: fixed

**Found by** an independent tester (a model). With 20 s of runtime and a deadline of 4 minutes, 8 of 12 nodes began to leave. An
outage then left too few disks for the dirty pages.

**Cause.** `Membership::reduce_dirty_pages` used the configured deadline.

**Fix.** It uses the deadline that the dirty limits use.

**Cost.** Such a detach first waits for writeback.

**Test.** `FlushContentionTest.DetachLeavesOnlyWhatTheRuntimeOfTheUpsCanSave`.
