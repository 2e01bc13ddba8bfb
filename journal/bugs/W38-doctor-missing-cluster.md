# W38: `doctor` said "ready" for a cluster that does not exist

State: fixed

**Found by** an independent tester (a model). It checked the working directory's disk instead.

**Cause.** A directory with no cluster was treated as if none had been named.

**Fix.** It is an error of the check `cluster`.

**Cost.** Before `floe up`, `doctor` must run without `FLOE_CLUSTER`.

**Test.** `test_doctor_fails_for_a_cluster_that_does_not_exist`.
