# L734: The upgrade erased a frozen job's log

State: fixed

**Found by** an independent tester (a model). A job `model > log` that 36616be had frozen lost its log at the first power-on, silently. The other half of L734 concerns undo logs.

**Cause.** The record of that release has no file keys, which read as "no step has written a file".

**Fix.** Such a job is recognized by its lack of a submission time. Every file then counts as written by a step. A text file that a shell truncates is continued, and any other is copied and named.

**Tests.** `FileOfAReleaseWithoutKeysIsKeptAndNamed`.
