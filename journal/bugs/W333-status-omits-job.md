# W333: The status omitted a job whose home was changing

State: fixed

- **Found by:** an independent tester (a model).
- **How it showed:** `floe status` did not list a job while its home died or handed it over.
- **Cause:** Only a job's home reported it. The leader remembered it only from an earlier status of its own.
- **Fix:** Backups report their unsaved replicas, and a home the jobs that it is handing over. The leader takes a missing job from
  those, or else from the last cut.
- **Cost:** Such an entry has the last known state and step. `JobSummary` has a new field. A status without a leader still lists no jobs.
- **Test:** `ListsAJobWhoseHomeHasDied` and `ListsAJobThatIsOnItsWayToANewHome` in `sim/status_test.cc`.
