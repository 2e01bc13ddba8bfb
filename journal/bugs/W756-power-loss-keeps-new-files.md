# W756: A power loss kept files that were created after the cut

State: fixed

**Found by** an independent tester (a model). Six of eight files had a record twice.

**Cause.** The log was synced for a creation at most once a second.

**Fix.** The log is synced before the first change of each path's contents or attributes. The sizes and identities in a log that a crash has ended no longer
count as evidence of another writer, so such a file is restored, with a copy.

**Cost.** One `fdatasync` for each new file; see [proof and preservation](../undo-proof-and-preservation.md).

**Test.** `test_power_loss_leaves_no_file_that_was_created_after_the_cut` in tests/bindings/test_undo_log_faults.py.
