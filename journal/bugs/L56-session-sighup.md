# L56: Rebooting a machine with a `floe up` cluster failed its job

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The last freeze saved the job as killed by SIGHUP.
- **Cause:** systemd sends SIGHUP after SIGTERM to the processes of a login session, and tasks filtered only SIGTERM.
- **Fix:** Tasks and their supervisor treat both signals alike.
- **Test:** `test_job_survives_the_sighup_of_a_login_session_that_ends` in tests/test_stopping_nodes.py.

**Lead: the scope's SIGKILL after 90 s.** Settled by reading, and not run. It ends the nodes as an empty UPS would, so a freeze that needs
longer is lost. A process cannot extend its login scope's timeout, as the service does for its own. `deadline` states the time that Floe
may count on, so a local cluster that must survive a shutdown needs `--deadline 80s`, or `floe down` first.
