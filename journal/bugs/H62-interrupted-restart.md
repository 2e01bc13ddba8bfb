# H62: An interrupted `floe up --node` left its nodes detached

State: fixed

- **Found by** an independent tester (a model). After Ctrl-C or a timeout of a restart of three nodes of four, every cut was on one disk.
- **Cause.** The command detached the nodes first, and ended those that it had started if it failed.
- **Fix.** A member that it restarts outlives the command from its start. After an interrupt or any other failure, the command lets
  the detach end and starts those members again.
- **Cost.** Ctrl-C waits for the detach. A second one, or SIGKILL during the detach, leaves the nodes detached, as `floe detach` would.
- **Tests.** `test_interrupted_restart_leaves_every_node_active` and `test_sigint_during_the_detach_of_a_restart_leaves_every_node_active`.
