# A job's home is recorded, and is one of its hosts

## The problem

A job's home was the hash of its name over the directory's homes. So every join, detach and drop moved living jobs inside its stop point, and
that move could not be abandoned. An idle node could be the home of a running job, so the home copied the job to a host, and a drop rebuilt it from
that replica and from the hosts' barrier state. Which nodes ran tasks was known only to the homes, so each drop began with a survey.

## Options

| Option | Result |
|---|---|
| Keep the hash and the replica | The view change must carry jobs, and so cannot restart freely. L33 and L34 came from this. |
| Record the home, and keep a replica | The replica is needless once the home is a host, whose loss ends the job anyway. |
| Record the home alone, and mark hosts through their change epoch | A mark lasts until the next cut, so a former home or a finished host would stay undroppable. |
| **Record the home, the hosts and the job's change epoch** | Chosen. One pure function of the record decides a drop, and one commit moves that duty between two nodes. |

For the hand-over against a cut, we considered a stop point of its own (a balancing move would wait for a checkpoint's flush), and letting both
homes save the job (the old home's copy can be the newer one after a withdrawal). Instead the cut's stop waits for the few milliseconds of a hand-over in progress.

The new home commits, not the old one. If the old home committed and then died, the new one would have to discover its job from a later record.

## Costs

- A job's start takes up to four commits with their seals, and a move to a new host three. Before, a node paid one after each cut.
- A request for a job may first go to a former home. The sender then asks the leader for the record.
- Jobs gather on the nodes that run them, so the limit of 128 for each home evicts finished jobs sooner.

## Idle hosts

Every recorded host counted as holding progress, also a joiner whose processes were still starting (L212) and a node whose tasks had exited (L33).

| Option | Result |
|---|---|
| The leader asks the home whether it can do without a silent host | No commit in the common case. But a drop is no longer a function of the record, and a rollback, a freeze and the status would each have to wait for the answer. |
| The home gives up a silent new host by itself | The host may only be slow, and its processes would run beside their successors. |
| Cancel the home's calls by rebuilding the job from its record | Two assignments could then overlap on a surviving host. |
| **The location lists the idle hosts, and a drop removes them** | Chosen. The drop fences the host. The home's calls to it then complete with an empty reply, and it places the tasks again. |

Four details made it hold.

- The home probes before and after the commit that activates a host, and withdraws it if the host has died meanwhile.
- The pages of a task that moves to an idle host stream only once its processes have started, unless the old host is leaving. Otherwise the
  stream made the new host a writer. The move no longer overlaps the start with the stream.
- A host that restores files is active from the start. A dropped node that went on truncating a file would remove later records.
- A finished relay can die with a release that it has not forwarded, so the home repeats the last release to the relay's children.

A job that runs only on batteries has its home on a mains node, preferably one that has unsaved writes anyway.

## Standbys

That mains node could not be dropped, although it had no task and no write ([L552](bugs/L552-home-of-laptop-job.md)). The rejected options were reasoned about, not built.

| Option | Result |
|---|---|
| The home is a laptop again | A freeze then needs a laptop that has suspended unannounced (K14), which is the likelier fault. |
| The home is a laptop, and a mains node has a copy for cuts | A second way to capture a job, and nothing answers for the job while the laptop sleeps. |
| The hosts rebuild the job from their own state | They lack the output, the files' versions and the commands. |
| **A host has a copy, which precedes every message of the home** | Chosen. The copy is that of a hand-over, so the standby continues as a new home does. |

- Releases, step limits, acknowledgements of reports, output for readers and commits of the location wait for the copy. That adds a round trip to each, only for these jobs.
- A standby that is silent for 2 s is removed by a commit, so a sleeping laptop delays no cut for longer.
- The copy may lack a stop that a cut has saved with a new file version. So the new home stops the job once, and its release has a later version.
- An assignment that only replaces processes keeps the standby, since a freeze makes one to close files. Any other removes it first: it may move pages or roll files back,
  and two such assignments must not overlap on a host.

## One start for a moved task

A hand-over during a move lost the time of the last check of the program, so the new home assigned the tasks again, which replaced the starting processes. The hand-over now carries that time.

## The steps of a hand-over

A hand-over (`jobs/home/job_hand_over`) works in mid-step:

1. The old home sends the output, suspends the job, flushes its links to the hosts, and sends a copy.
2. The new home commits itself by compare-and-swap on the location's version, runs the copy, and redirects the hosts.
3. Without a reply, the old home makes a competing commit. Each continues only if the record names it.

No hand-over begins during the stop point of a cut, and that stop waits for those in progress.
