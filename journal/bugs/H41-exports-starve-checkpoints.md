# H41: Exports starved the periodic checkpoints

State: fixed

Found by an independent tester (a model). With two jobs and two exports a second, 0 to 2 of 8 checkpoints were taken.

**Cause.** The end of an image released the hold of a periodic checkpoint, and the hold did not advance while an image
ran.

**Fix.** An image leaves the hold alone, and the hold takes its turn between images.

**Cost and limits.** As for L22.

**Test.** `PeriodicCheckpoints.AreNotStarvedByExports` in sim/job_boundary_test.cc.
