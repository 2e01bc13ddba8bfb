# L56: Rebooting a machine with a `floe up` cluster failed its job

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The last freeze saved the job as killed by SIGHUP.
- **Cause:** systemd sends SIGHUP after SIGTERM to the processes of a login session, and tasks filtered only SIGTERM.
- **Fix:** Tasks and their supervisor treat both signals alike.
- **Test:** `test_job_survives_the_sighup_of_a_login_session_that_ends` in tests/test_stopping_nodes.py.

**The scope's SIGKILL after 90 s.** A process cannot extend its scope's timeout, as the service does for its own. A node whose cgroup is a
scope, or that gets SIGHUP within a second of SIGTERM, therefore asks for a detach or a freeze within 85 s. In a scope the dirty pages must
flush in 56 s, which with the hysteresis and the prediction's margin is 81 s. Outages keep their deadline.

A default deadline of 80 s was rejected: it would interrupt, in every outage, steps of 40 s to 2 minutes. So was a scope of Floe's own, which
would belong to the user's service manager and has a stop timeout too. A changed `DefaultTimeoutStopSec` is not read.

**Tests:** `Shutdown.FreezeEndsBeforeALoginScopeKillsTheNodes`, and `test_end_of_a_login_session_shortens_the_freeze`. Neither runs systemd.
