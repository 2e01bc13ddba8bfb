# W41: `run` and `wait` exited with 1 when the local node restarted

State: fixed

- **Found by** an independent tester (a model). The job went on, and ended as `done`.
- **Cause.** A command fails at once if no socket accepts it, and an installed machine has one socket.
- **Fix.** Once the job has been seen, they reconnect for 30 s, and then exit with 3.
- **Cost.** They outlast `floe down` by 30 s.
- **Tests.** `test_run_outlasts_a_restart_of_its_only_node` in `tests/test_request_outcomes.py`.
