# L731: With a named group, a paused job got no checkpoint

State: fixed

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A power cut erased what others had appended to the job's append-only file since the pause, or started a job that `floe restore
  --paused` had paused.
- **Cause.** A periodic checkpoint was skipped unless the record showed a change, and it shows neither of these.
- **Fix.** `may_differ_from_base_cut` is false only for a group that also has no unfinished job, and whose last cut names no unsynced file.
- **Rejected.** Listing the two cases, which would leave the next unrecorded one out.
- **Cost.** One small cut for each interval and group with a paused job, as without groups.
- **Tests.** `test_paused_job_keeps_its_group_checkpointed`.
