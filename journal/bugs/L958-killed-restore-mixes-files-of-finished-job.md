# L958: A power cut during a restore left a finished job's files as a mix of two cuts

State: fixed

**Found by** an independent tester (a model). The power-on restored the last cut, and 21 of its 200 files were absent.

**Cause.** The files of a job that has ended are rolled back before the restore commits. The restore of the last cut took them for unchanged.

**Fix.** Every restore rolls such a job's files back if a retained cut has another version of them. It waits 2 s for that at a power-on, and then names the working directory.

**Limit.** If their file system is not yet mounted at that power-on, nothing is undone or named.

**Test.** `test_power_on_undoes_the_file_changes_of_a_restore_that_has_not_committed` in tests/bindings/test_rollback_losses.py.
