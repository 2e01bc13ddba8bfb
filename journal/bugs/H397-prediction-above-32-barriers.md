# H397: Prediction stops above 32 barriers a step

State: fixed

- **Found by** an independent tester (a model). With more than 32 barriers in a step, accesses took 50 times as long.
- **Cause.** A page was predicted only at equal intervals of at most 64 phases.
- **Fix.** Each page has a sequence of intervals, in which any cycle is found ([halos in place](../halos-in-place.md)).
- **Test.** `PredictionTest.StepWithManySubstepsNeedsNoRequest`, and `CopyPatternsTest.LearnsACycleOfAnyLengthAndIntervals`.
