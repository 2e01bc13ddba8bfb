# H24: Tasks' children kept writing after a crash of their node, or after `floe down`

State: fixed

Found by an independent tester (a model). A background child appended to the job's file after its task had restarted
elsewhere.

**Cause.** A parent-death signal reaches only direct children, and `down` killed only the node's process group.

**Fix.** `down` kills the node's descendants and session. When a node that leads its session dies, the kernel kills its group
(`GroupKillGuard`). A shell that outlives the node kills each process with one of its tasks' tokens (`TaskSweeper`). A child
under `setsid env -i` has no token, so the sweeper also looks for a random value of `RLIMIT_LOCKS`, which every descendant
inherits and Linux does not enforce. A cgroup or a PID namespace would need privileges.

**Cost.** Two idle processes for each node that has run a task. A task does not get the `ulimit -x` of `floe run`.

**Test.** `tests/test_task_processes.py`.
