# W572: Ranks resumed from different steps after a save on a signal

State: fixed

**Cause.** Without `--save-check`, every rank got the signal, and a save counted if all exited with 0 and changed their files. That holds also for ranks that act on it in different steps.

**Fix.** Without a check only rank 0 gets the signal. The others can then save only by learning of it from rank 0, which is the agreement that was missing.
Ranks that wait for each other after such a save, one of them in `MPI_Finalize`, had also hung forever. They now time out.

**Test.** `test_save_of_ranks_that_do_not_agree_never_counts_without_a_check`.
