# H63: A restored job waited forever for the detached node of a task that was done

State: fixed

- **Found by** `tests/test_ocean.py`, in about one run of 100. It was a regression of the fix for L32.
- **Cause.** A job without hosts waits until each expected host answers. A task that is done keeps its last node in the job's
  record, and that node counted as an expected host even after a detach.
- **Fix.** Only tasks that are not done contribute expected hosts.
- **Cost.** None.
- **Tests.** `RestoredJobDoesNotWaitForTheDetachedNodeOfADoneTask` in `src/jobs/job_service_test.cc`.
