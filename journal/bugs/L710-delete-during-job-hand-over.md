# L710: `floe delete` deleted a running job's region while the job changed its home

State: fixed

**Found by** an independent tester (a model), who repeated the command while the job's node restarted.

**Cause.** The leader asked every home for its running jobs, and took a job that none listed for ended. During a hand-over neither home lists it.
The same list decides which jobs a region forgets.

**Fix.** The homes list their ended jobs too. A job that none lists counts as a user while the cluster record has it as unfinished.

**Rejected.** Listing the jobs in transit: the homes answer at different instants, so both can still miss one. Judging by the record alone: it learns of
a job's end later than its home does, so a deletion just after `floe wait` could be refused.

**Test.** `sim/region_use_test.cc`.
