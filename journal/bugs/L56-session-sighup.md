# L56: Rebooting a machine with a `floe up` cluster failed its job

State: partly fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The last freeze saved the job as killed by SIGHUP.
- **Cause:** systemd sends SIGHUP after SIGTERM to the processes of a login session, and tasks filtered only SIGTERM.
- **Fix:** Tasks and their supervisor treat both signals alike.
- **Test:** `test_job_survives_the_sighup_of_a_login_session_that_ends` in tests/test_stopping_nodes.py.

**Remains: the scope's SIGKILL after 90 s.** Settled by reading, and not run. It ends the nodes as an empty UPS would, so a freeze that needs
longer is lost. A process cannot extend its login scope's timeout, as the service does for its own. `deadline` states the time that Floe
may count on, so a local cluster that must survive a shutdown needs `--deadline 80s`, or `floe down` first.

Two fixes were examined and not made. A default deadline of 80 s would interrupt, in every outage, the steps of 40 s to 2 minutes that
survive today. A scope of its own would belong to the user's service manager, which ends at logout and has a stop timeout too.
`test_default_freeze_of_a_local_cluster_ends_before_a_login_scope_kills_it` is an expected failure. It checks the deadline, with no systemd.
