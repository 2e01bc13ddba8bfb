# L56: Rebooting a machine with a `floe up` cluster failed its job

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The last freeze saved the job as killed by SIGHUP.
- **Cause:** systemd sends SIGHUP after SIGTERM to the processes of a login session, and tasks filtered only SIGTERM.
- **Fix:** Tasks and their supervisor treat both signals alike.
- **Test:** `test_job_survives_the_sighup_of_a_login_session_that_ends` in tests/test_stopping_nodes.py.
