# W33: floe-ocean mixed two versions of an input across a power cut

State: fixed

**Found by** an independent tester (a model). The winds were replaced during a freeze in step 1. The job ended with a digest of
neither file.

**Cause.** Each process reads the inputs again, and compared only the grid and the time step.

**Fix.** The region's header has a SHA-256 of the depths and stresses. A job that an earlier release froze has zeros there, and is
not checked.

**Cost.** Each task hashes the inputs once.

**Test.** `OceanTaskTest.RefusesWindsThatDifferFromThoseOfTheFirstStep`.
