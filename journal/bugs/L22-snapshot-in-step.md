# L22: A snapshot inside a step deadlocked with a cut

State: fixed

Found by an independent tester (a model). A step that opened a `FLOE_NOW` snapshot or ran `floe export` made a freeze
wait for most of its deadline, and then interrupt the job.

**Cause.** The export's image waited for the running cut, which waited for the step.

**Fix.** Images have their own attempt and mutex, and only the stop permit orders them with cuts. During a freeze an
image starts only while the freeze waits for a job. The freeze still preempts it, and the export then uses the freeze's
cut.

**Cost and limits.** Jobs that a checkpoint already holds also wait for an image that began during the hold.

**Test.** `JobBoundaries.StepWaitsForAnExport` in sim/job_boundary_test.cc.
