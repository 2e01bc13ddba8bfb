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

A job that runs only on batteries has its home on a mains node, preferably one that has unsaved writes anyway. That node cannot be dropped
while the job runs, but it is on the UPS, and a laptop is not.
