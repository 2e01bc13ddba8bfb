# L963: An unrelated `floe run` replaced a long job that had just failed, and its restart cut expired

State: fixed

**Found by** an independent tester (a model), with one long job and 128 short ones on one home.

**Cause.** A full home replaced the finished job that had *started* first, which is always the long one. A restart cut lasts as long as its job.

**Fix.** A home replaces done and cancelled jobs, and those that failed before a step, first, beginning with the one that has been idle longest. Failed
jobs follow, by their step.

**Rejected.** Refusing a new job while every finished one has a restart cut: 128 failures of a parameter sweep would stop all later jobs until an operator came.

**Test.** `test_new_jobs_replace_those_that_are_done_before_one_that_has_failed`.
