# W781: A freeze before the first call after a restart repeated output

State: fixed

Found by an independent tester (a model). The freeze discarded 32 steps and listed no job, and their lines were twice in `floe logs`.

**Cause.** No call of `floe_should_save` was taken for no progress, so the cut kept the output that followed the save.

**Fix.** Such a cut holds the output of the save. A freeze lists the job if it has printed anything since.

**Rejected.** Waiting for the first call holds each cut for the model's whole start.

**Cost.** A job that prints nothing repeats those steps without being listed. Its files are exact.

**Test.** `test_cut_before_the_first_call_of_a_restart_repeats_no_line`.
