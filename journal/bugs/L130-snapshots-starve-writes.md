# L130: A loop of snapshots starved a new job's writes

State: fixed

Found by an independent tester (a model). While clients opened snapshots in a loop, a job that no cut held ended no step, and an
alarm's freeze interrupted it.

**Cause.** The stop point of each image counted as a possible cut, which voided the writes that the leader had recorded.
Recording one again took longer than the gap between two images.

**Fix.** The stop point of an image leaves the directive's `cut_epoch` as it is.

**Cost.** None.

**Test.** `SnapshotLoop.JobThatNoCutHoldsCanWrite`.
