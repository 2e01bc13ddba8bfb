# H38: `detach` without `--deadline` reported 3 s late

State: fixed

**Found by** an independent tester (a model). A detach with a slow admission outlasted the configured deadline.

**Cause.** The time of the admission was subtracted only from an explicit deadline.

**Fix.** It is subtracted from the configured one too.

**Cost.** None.

**Test.** `test_the_admission_of_a_detach_counts_against_the_configured_deadline`.
