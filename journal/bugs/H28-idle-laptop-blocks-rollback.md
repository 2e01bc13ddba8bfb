# H28: An idle laptop that stayed on made a power-on `degraded`

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The status blamed a plain write since the last cut, although two cuts held that write. The job did not
  resume.
- **Cause:** A formation with a surviving member moved any plain write of the generation to the present epoch.
- **Fix:** A majority of the controllers seals the first plain write after each cut. So the formation moves the write only if the
  record shows one after the base cut, or if most controllers lack their seals.
- **Test:** `test_job_resumes_after_a_power_cut_that_an_idle_laptop_survives` in tests/test_power_on_progress.py.
