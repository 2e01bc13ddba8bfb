# H24: Tasks' children kept writing after a crash of their node, or after `floe down`

State: partly fixed

Found by an independent tester (a model). A background child appended to the job's file after its task had restarted
elsewhere.

**Cause.** A parent-death signal reaches only direct children, and `down` killed only the node's process group.

**Fix.** `down` kills the node's descendants and session. When a node that leads its session dies, the kernel kills its group
(`GroupKillGuard`). A shell that outlives the node kills each process with one of its tasks' tokens (`TaskSweeper`). Outside
systemd, a process that both leaves the group and clears its environment escapes a crash; only a cgroup or a PID namespace
could hold it.

**Cost.** Two idle processes for each node that has run a task.

**Test.** `tests/test_task_processes.py`.

**Open.** A child under `setsid env -i` survives its node's crash. The expected failure
`test_node_crash_kills_the_children_of_tasks` in tests/test_task_processes.py shows it.
