# L21: A change of membership made a cut save a job in mid-step

State: fixed

Found by an independent tester (a model). A detach, a join or an idle machine's reboot during a cut's wait for step
boundaries ended the wait at once. The job was `interrupted` after the restore.

**Cause.** The job moved to a home that had already answered that poll, or was not asked. Both homes reported no unheld
job, and nothing checked again.

**Fix.** Each node's capture reports whether it holds an unheld job. The leader then restarts a checkpoint, and a freeze
unless its time to wait has run out. A restarted freeze keeps the earlier deadline of a request that had joined it.

**Cost and limits.** A restart uses another cut id and one more stop point.

**Test.** `JobBoundaries.HomeDetachesDuringTheWait` in sim/job_boundary_test.cc.
