# L201: Many jobs that ended together blocked every cut

State: fixed

- **Found by** a developer (a model), who ran the script of [L62](L62-record-overflow.md) on a loaded machine. After 100 jobs had failed at
  once, no cut completed for ten minutes. It is a regression from the fix of [L70](L70-rollback-reruns-finished-job.md).
- **Cause.** One commit took all queued job states, but each request then added its own again, which reordered the list and so cost another
  commit. Once the queue exceeded 2 s, the homes' repeated requests lengthened it faster than it drained.
- **Fix.** A job state that a commit has taken is not added again.
- **Test.** `ManyJobsThatFailTogetherDoNotDelayAFreeze` in sim/job_rollback_test.cc.
