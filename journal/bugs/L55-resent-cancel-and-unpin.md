# L55: One cancel killed a later job, and one unpin undid a later pin

State: fixed

- **Found by** an independent tester (a model). The command's node received nothing for 10 s, and resent the request.
- **Cause.** Neither request had an identity.
- **Fix.** Both have tickets. The cluster record holds the ids of pins and unpins. A job's record holds those of its commands, and
  passes them to the next job of its name, so a resent `run` or `pause` is recognized too. A delayed command is refused if its job
  was created, or its cut pinned, after it was given. Only the home that created a job knows the time of that.
- **Cost.** A round trip for a request older than 2 s, and up to 512 bytes for each job.
- **Tests.** `CancelSparesALaterJob`, `ResentPauseDoesNotUndoAResumption`, `ResentUnpinSparesALaterPin` and
  `DelayedUnpinEndsWithItsCaller` in `sim/request_test.cc`.
