# L912: After an upgrade, a stream that only the old release's freeze has written is truncated and not named

State: open

**Found by** an independent tester (a model). A job that 3ba315a6 froze had written less than one buffer to a C++ or Fortran file, with no earlier checkpoint. The new process truncated the file. Its bytes are in the job's kept directory.

**Cause.** That cut lacks the file's key ([L745](L745-flush-of-cut-is-not-recorded.md)), and its record cannot be told from one whose steps wrote no such file.

**Proposed fix.** Have every process report `kRewriteTrackingKey`, and name what a start truncates if the record lacks it. A checkpoint before the freeze avoids the bug.

**Test.** `RestartTrackerTest.StreamWhoseKeyAnEarlierReleaseOmittedIsNamed` is an expected failure.
