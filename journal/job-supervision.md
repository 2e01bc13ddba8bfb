# Jobs that reported success falsely

Four ways in which a job ended as `done` with a wrong result, and the mechanism chosen for each. `tests/test_job_results.py`
has the cases. Options without a measurement were rejected on reasoning and not built.

## A task that outlives its node's membership

The lease fenced the space but not files. A node that was stopped, dropped and continued let its task overwrite a file of
the job, which had finished elsewhere.

| Option | Verdict |
|---|---|
| Kill tasks when the lease lapses | Every slow election would cost a rollback. |
| The node sends SIGSTOP | Right for a partition. After a stop of the whole machine it races with the task. Kept, on its own thread. |
| A POSIX timer in the task that sends SIGSTOP | SIGCONT discards pending stop signals, and timers survive neither `fork` nor `execve`. |
| Every thread waits in the handler of the lease fence | No race, since the signal is already pending when a thread wakes. Covers only processes connected through libfloe. Kept. |
| A cgroup freezer | Needs delegation, and somebody who runs to set it. |
| ptrace, seccomp notification or `LD_PRELOAD` for all descendants | Would close the race for a shell's children too, but excludes debuggers, setuid programs or static programs. |

A race remains for a process without libfloe on a machine that wakes as a whole. A shell loop that appends a line every
10 ms, as a grandchild of a task, appended one more line in 1 of 6 continuations of a dropped node, and none in the others.

Children of a task that crashed were reparented to init and ran on. The node is now a child subreaper, and kills them. That
also replaced the background scans of all of `/proc` by one walk of `/proc/PID/task/TID/children`: whatever the walk misses
is adopted when its parent has exited.

## Output

Hosts dropped output beyond 8 MiB and the home beyond 4 MiB, whoever was reading. Now the home withholds its reply to a report
while the attached reader is behind, and the host then stops reading the pipes.

Three tasks that printed 507 MB into `floe run | wc` then delivered every line, in 5 s on a loaded machine.

- A reader that is blocked in `write` cannot send heartbeats, so its node sends them for as long as the connection is open.
- A blocked task reaches no boundary, so the home spools while anything waits for one. The spool is in memory: on disk it
  would compete with the freeze that it exists for. For the same reason a cut still saves only 4 MiB.
- A byte offset is not valid across a rollback. A reader that reconnected late skipped the new output below its old
  offset. Requests now carry the generation of their cursor.

## An exit before `floe_run_task`

Floe has documented that such a task is done, and a program may
use that for surplus tasks. So the exit fails the job only if an earlier process of that task has called `floe_run_task`.

For a move, failing would discard the work since the last cut. Handling the failure after the release is too late, since other
tasks then wait in collectives and can be neither saved nor moved. The new processes therefore start while the job is still
stopped.

## A directory that is mounted late

Device numbers change at a reboot and differ between NFS clients. A marker file needs write access, and litters. The inode alone
would refuse a directory that was restored from a copy. The job records, for each node, the mount point above the directory and
the inode, and waits if the mount point has gone, or if the directory is another one and is empty.
