# L19: After an upgrade, `floe delete` removed the region of a paused job

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** A job was paused under a release without `Region.job_ids`. After the upgrade, its region was deleted without `--force`.
- **Cause:** An empty list of jobs was read as no user.
- **Fix:** A restore makes an unfinished job that no region names a user of every region, if its cut is of format 1 or 2, or if it has done a step.
- **Cost:** Until such a job ends, deleting any restored region needs `--force`.
- **Test:** src/leader/registry/unrecorded_jobs_test.cc.
