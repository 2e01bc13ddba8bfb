# Jobs: the barrier, and stopping a job

## The problem

The barrier after each step is the model's hot path, and it is also where a cut, a pause and a move stop a job. The
project's measurements of MPI show what it costs even there: with 8 ranks, a barrier each step takes a 4096 x 4096
Jacobi from 217-270 to 196-254 steps a second, and a 1024 x 1024 one from about 11,700 to 7,700. A cut must also know,
synchronously and on one node, exactly which step each task is in and what it has printed.

The prior work is the combining-tree barrier, the pairwise order of reproducible reductions, and application-level
checkpoints at a step boundary as in SCR. Nothing below was timed against an alternative: the options were rejected by
argument, and the only figures are message counts from the simulator.

## The root of the tree is the job's home

| Option | Why not |
|---|---|
| The root is one of the hosts, and the home is told afterwards | The same two hops for every other host. A mid-step capture at the home would not know the current step, so a restartable job could repeat the wrong one. |
| Dissemination or all-to-all among the hosts | One hop on small clusters, but no single place decides that a step is the last before a cut, and all-to-all is not constant for each node. It is the option to measure if the barrier limits small grids. |
| **The home is the root** | Chosen. Stopping is withholding a release. It costs a round trip a step when all tasks share one node that is not the home, and a hand-over must move the root mid-step. |

Up to 32 hosts report to the home; beyond that there are about sqrt(n) relays. In the simulator, 1,000 hosts exchange
1,998 messages a step, of which the home sends 62 (`JobScaleTest`). A task makes one client request a step.

A hand-over drops the arrivals that the old home had collected. Each child keeps its last arrival and repeats it to the
new home. The *old* home sends the redirect, because it then follows that node's last release on the same link: sent by
the new home, it could complete the hand-over, and allow a power-off, with a release still in flight.

Assignments, yield requests and output go directly between the home and each host. They are off the hot path, but
they do make the home open a link to every host.

## Reductions

A left-to-right sum needs every value at the root, or a serial chain. One fixed binary tree over task indexes lets any
node combine two sibling blocks, whatever the placement: 70 contiguous tasks leave their host as 3 blocks.

## Yields

A yielded task can block another that spins on it. Withdrawing the request once, for good, would fail every cut of a
job with hour-long steps whose tasks check the flag more rarely than the grace period. Requests therefore alternate
with withdrawals, in doubling windows.

A mistake in the first draft: yield requests travel directly and releases through relays, so either can overtake the
other. The draft handled a request that came early, but one that came after a later release would have stayed in force
with nothing to withdraw it. A request now names its round, and a host drops it in that case.

A second one: refusing to start a process on a locked host. A freeze that locks before it holds could then catch a job
with half its processes started, which can reach no boundary. The home makes that decision alone.

## Between FLOE_STEP_DONE and the exit

| Option | Why not |
|---|---|
| Restore the task as done | Its final print or file is lost, and the job reports success. |
| Start it again and return from `floe_run_task` at once | A program tells done from moved by what its step function did, so it would skip its final work. |
| Repeat its last step | Wrong unless the job is restartable. |
| **A cut waits for the exit** | Chosen. The other tasks run on meanwhile, since the process may be waiting for them. A process that lingers for hours does block checkpoints, which then report a timeout. |

## Output

A host sends its arrival only after the home has acknowledged its earlier output. That orders output by step and makes
it complete at every stop, for one more round trip on the steps that print. Carrying output inside arrivals would save
that trip, but put bulk bytes through the relays. Lines are assembled at the home, not the host, so that an unterminated
line is in the cut and a task can finish it on another node.

## What the tests catch

Random interleavings (630 runs in the suite, and 12,600 once) found no fault, so seven rules were removed one at a time.
The suite caught four: the output flush before an arrival, the repeated arrival, the wait for exits, and the saved
finished-step flag. Two needed a link blocked at one moment, and now have scripted tests: the overtaken yield request and
the report that both homes receive. No test fails without the seventh, which keeps a host from acting on a yield
request before its round's release arrives.

## Tuning thresholds and details of running jobs

These details were moved here from `docs/internals/jobs.md`, which defines the terms.

### Synchronization

| Wait | On one node | Between nodes |
|---|---|---|
| Neighbours | The task reads their positions. | The node sends the positions together with the predicted pages (`jobs/host/neighbor_links`). It waits up to 100 ms for all tasks that border the same node, so that they share one message. |
| Barrier, allreduce | The last task to arrive reduces the values and releases the others. | The last task wakes the node, which reports to the home through a tree. Up to 6 hosts instead send each other their parts of a collective. A job that moves no pages uses channels. |

A job with neighbours, or with all its tasks on one node, begins steps without its home, up to a **step limit**
(`jobs/home/job_steps`). The hosts report their positions at most 40 times a second, and the home keeps the limit ahead. To stop the
job, the home sets the limit to 0, learns from each host which steps have begun, and sets the limit to the next step.

### Channels

A **channel** (`sync/channel_memory`) is a pair of byte streams between two tasks, for one assignment. The node creates them on demand,
separately for `sync/halo_exchange` and `sync/direct_collective`.

A byte stays in the sender's ring until it is acknowledged, and both remote paths carry its offset. The receiver asks for forwarding while it has no socket or
has waited 100 ms, and withdraws that when the socket catches up. So a broken socket loses nothing. The answer has the peer's progress, which shows a mismatch or a cycle (`sync/cycle_detector`).

A direct collective reduces to one task on each host, and those tasks exchange their parts by recursive doubling. If a task has left the step, the calls differ, or
the job moves pages between nodes, a flag reaches all tasks, and they repeat the collective through the nodes. A task that exchanges also sends the end of each
step over its sockets, unless its node has pages to send with that signal.

### Load balancing

The home measures each task's compute time, without its waits for other tasks, in windows of 0.5 to 2 s and at least two steps.
It plans the blocks that give the shortest step. In each following window it adds up the time that this plan would have saved,
beyond 4% of a step. The tasks move once that sum exceeds the time of a move and a margin for noise (`jobs/placement/job_placer`).

One placement cannot distinguish a slow node from heavy tasks, but the measurements after a move can. A move that gains nothing
triples the threshold for the next.

### Moves

The pages on which a moved task has faulted stream from its old node's memory (`coherence/traffic/page_streamer`). The new node becomes
the owner of those that the task wrote or that no remaining task uses, and gets read copies of the others. A stream to a new host
waits until its processes have started, unless the old node is leaving. The home withholds the next
step until each old node, and then each new one, reports that its stream is nearly done. Until then the dirty pages, which go first, wait for
credit as a writer does. A leaving node withholds its other batches during its flush. It then delegates them, like any batch that has
failed, to the new node, which fetches copies of those pages from wherever they are.

A new job is created at the node that its name hashes to, and moves before it is acknowledged. A job also moves off a node that is leaving, is about to suspend, or has no
task of it left, whose last one waits for that. A **hand-over** (`jobs/home/job_hand_over`) works in mid-step:

## Edge cases

The manual gives the rules. These details were moved from it, and still hold.

### The timing of yields

Floe asks for a yield only if the step lasts more than 10 ms, and stops the job once every task has yielded or ended the step.
If that has not happened within 200 ms, or half as long again as the first task took to yield, the yielded tasks run again for twice that
wait, since others may be waiting for them. Both times double with each attempt. A yield that Floe did not ask for only calls the step function again. `floe pause` waits for a step boundary.
Once a job has yielded, the predicted wait of a freeze is at least the time since a task last called `floe_should_yield`. It is also
at least the time for which a process has run since its last step.

### A cut after the last step of a task

After `FLOE_STEP_DONE`, a cut waits for the process to exit. A freeze that cannot
wait counts as inside that task's last step. If the other tasks have begun a later step, the job is `interrupted` even with `--restartable`.
So the other tasks first wait for the exit at their boundary, for about one step and between 2 and 60 s.

### The exit of a process

| A task's process | The job |
|---|---|
| Exits with 0 after `FLOE_STEP_DONE`, or when no process of its task has ever called `floe_run_task` | Is done once every task's process has. |
| Exits with another status, is killed by a signal, or cannot be started | Fails, naming the task, node, step and cause. Its other tasks are killed. |
| Returns `FLOE_STEP_FAILED`, or exits with 0 inside `floe_run_task` | Fails. |
| Resumes a task after a restore or a pause, but exits with 0 before `floe_run_task`, as Fortran's `stop` does | Fails. |
| Takes over a moved task, but does not reach `floe_run_task` | [Places the task elsewhere](../docs/placement.md#moves), or pauses. |
| Was told to stop because its task moved or paused | Ignores its exit status. The process is killed after 2 s, or later while it [closes its files](../docs/cuts.md#closing). |

### The end of descendants

Each task has its own process group, so a signal to its node's group does not reach it. Its descendants end with it, and with its node.
Once its process has exited they have 1 s to finish. After status 0, those that hold its output or read a pipe on stdin, such as `tee`, have 10 s.
If one of those must be killed, the job's output says so, and `floe run` exits with 1 and reports `output_incomplete` in JSON.
A restore, a move and `floe cancel` wait until killed processes have closed their files, for up to 5 s and 1 s more for each GiB of memory.
To find them after a crash, the node gives tasks a random, very large limit on file locks (`ulimit -x`), which Linux does not enforce.

### Tasks without a lease

While a node has no [lease](../docs/guarantees.md#leases), its job may already run elsewhere, so its tasks and their descendants are
suspended. They continue when the lease is renewed, and are killed if the node was dropped or the space rolled back. When a
machine wakes from a suspend, processes that are connected through libfloe are stopped before they run any code. Other child
processes can run briefly, but cannot open or change a file.

### Program files and mounts

`floe run` adds up to 256 files that the program files load: the shared libraries that `ldd PROGRAM` lists, a binary program whose path is an argument of a
wrapper such as `env`, its libraries, and the Python modules that import statements or literals in `importlib.import_module`
name in the script's directory or `PYTHONPATH`. The running tasks add up to 1,024 more: each program that they execute, and each
shared library, Python module or script (`.sh`, `.bash`, `.pl`, `.R`, `.jl`, `.lua`, `.jar`) that they open. Such a file may later be absent.
Both lists omit the files of Floe and those under /usr and /lib.

The job is `paused`, with the node and the path as its reason, while on some node:

- a program file or the working directory cannot be reached;
- the working directory's file system is not mounted: its mount point is no longer one, or an empty directory has replaced it;
- another mount that the job had there is missing: that of a path in its arguments, or of an entry of its working directory;
- a program file differs from the one that the job began with.

It checks every 2 s and resumes by itself. In the last three cases, `floe resume --accept-program JOB` accepts the present files and
mounts. `floe pause` ends the checks and leaves the job paused. Running processes are not checked, so rebuilding a program during
a run pauses its job at the next move or restore.

A node that is new to the job is compared with the job's other nodes and with the machine of `floe run`. The job waits if that node
lacks a mount that they have and its directory there is empty or is the mount point, unless the node is that directory's file server.
It also waits if that node lacks another mount that the job uses elsewhere. A directory that is not empty is accepted in its place on its
file server, or if it holds the working directory, a program file, /boot, /opt, /tmp, /usr or /var/tmp. A job's first nodes are compared
with each other for the mounts of its append-only files, of the paths in its arguments and of the entries of its working directory. For any
other mount that a node of the job has had, a task fails before it writes below the bare mount point, unless `--accept-program` has accepted that.

### Output saved in a cut

For the jobs whose home is one node, what its disk stores in a tenth of the deadline (at least 4 MiB) and in 1/16 of its space, parity included, and half of its unused dirty credit. A full file system does not lower that below 4 MiB. Unfinished lines count. Beyond that, the longest outputs lose their oldest part in a restore, and the cut's result names those jobs.
