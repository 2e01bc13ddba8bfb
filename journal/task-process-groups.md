# A task's processes

**Problem.** Tasks shared their node's process group, so SIGTERM to that group ended `tee`, shell commands and new tasks
([H347](bugs/H347-shutdown-ends-output-filter.md), [L132](bugs/L132-sigterm-during-task-start.md), [L232](bugs/L232-shutdown-ends-workers.md)).
The children of a process that exited with 0, as a paused task's does, were left running ([W381](bugs/W381-children-of-stopped-task.md)).

| Option | Result |
|---|---|
| `SIG_IGN` for SIGTERM in tasks | It survives `execve`, so `timeout` and `Popen.terminate` would stop working. |
| A handler from `LD_PRELOAD` | It missed static programs and `sh`, and stopped sanitized programs from starting. |
| A cgroup or a PID namespace for each task | They need privileges or delegation. The inherited marker limit already attributes an orphan to its task. |
| **A process group for each task, in the node's session** | Chosen. It costs two descriptors a task, for the guard that kills the group when the node dies. |

The node keeps a task's first process and its adopted orphans as one `ProcessFamily`, and reports the task's exit only when the family is empty.
That replaced a search of every process's environment during a shutdown.

**How long descendants may take.** Waiting for the end of the pipes, as `ssh` does, would let a forgotten monitor block the job and its cuts for ever.
Killing at once would lose the data in a filter. A sleeping filter cannot be told from a monitor, so both get 10 s, and the job then says that its output may
be incomplete. It stays `done`, since its state is complete. A task that only stopped reports just a killed filter: its next process starts its helpers again.

**Not covered.** The end of a login session signals every process, whatever its group. libfloe's handler still protects the processes that have loaded it.
A service unit signals only the node. Floe cannot protect a program from a signal that is sent to it directly, so it reports the result: a child's death fails its step,
and a filter's death prints a notice. A transient unit for `floe up` would belong to the user's service manager, which stops at the last logout, where a session's processes by default run on.

**A stopped task in Fortran.** A required `is_done` would break the build of every program, and a `stop` inside `floe_run_task` would skip the `nf90_close`
that follows it. So a caller that passes neither `is_done` nor `status` continues. Its standard output, which may have an unfinished result, then goes to stderr
after a notice. The first version opened unit 6 on /dev/null, which dropped text silently, even where the program had connected that unit to a file.
