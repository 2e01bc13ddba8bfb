# L912: After an upgrade, a stream that only the old release's freeze had written was truncated and not named

State: fixed

**Found by** an independent tester (a model). A job that 3ba315a6 froze had written less than one buffer to a C++ or Fortran file, with no earlier checkpoint. The new process truncated the file. Its bytes were in the job's kept directory.

**Cause.** That cut lacks the file's key ([L745](L745-flush-of-cut-is-not-recorded.md)), and its record could not be told from one whose steps wrote no such file.

**Fix.** A start that opens a file for writing reports `kRewriteTrackingKey`. If the record lacks that key, a file without keys that the start opens is copied to `FILE.floe-N` and named before it is truncated or overwritten.
Continuing it was rejected, since nothing shows that its bytes are records.

**Cost.** The first start after the upgrade also names a file that only the start writes. A checkpoint before the last freeze lets Floe continue the stream.

**Tests.** `RestartTrackerTest.StreamWhoseKeyAnEarlierReleaseOmittedIsNamed` and `FileThatOnlyTheStartWritesIsNotNamed`.
