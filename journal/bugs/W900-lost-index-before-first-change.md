# W900: The loss of all undo logs goes unnoticed if the cut precedes the job's first change

State: open

**Found by** the model that fixed [W755](W755-missing-undo-logs.md), by reading. Records repeat, and no file is named.

**Cause.** A rollback requires the index of the logs only if the cut's record says that the job has created it. If the first change follows the cut, and the
log directory and the index are both deleted or not mounted, the job looks like one without files.

**Not built.** An index for every job from its start would pause the jobs without files whose working directory is read-only or not shared. A flag in the cluster
record would work, but the job's first write would have to wait for its commit.

**Test.** `test_loss_of_the_logs_and_the_index_is_noticed_if_the_cut_precedes_the_first_change` in tests/bindings/test_undo_log_faults.py is a strict expected failure.
