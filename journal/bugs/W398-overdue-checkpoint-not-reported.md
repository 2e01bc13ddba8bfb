# W398: the status omitted an overdue checkpoint

A job's start requests a checkpoint. If that one overtook a periodic checkpoint that had just held the jobs, it cleared the record of the due
checkpoint, but the periodic one still began an attempt. For half of the deadline that attempt could wait for an endless step, and the status said `PROTECTED`.

A periodic checkpoint now ends as soon as any other cut completes. `EndlessStepIsNamedIfItsJobStartsAsACheckpointBecomesDue` fails without that.
It was found as an intermittent failure of `test_status_names_the_job_that_delays_the_checkpoint`.
