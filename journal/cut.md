# The cut

**Problem.** A cut must hold every write that was acknowledged before one instant of real time, and none after it, while
pages are in flight between nodes.

**Prior work.** Marker algorithms (Chandy-Lamport, Lai-Yang, Mattern) give a causal cut, and must record grants in flight.
Clients that talk outside the space would see such a cut as inconsistent. Stop-and-drain gives a real instant. SCR and
VeloC show that a program needs safe points, hence steps.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| When a node captures | In a phase of its own | Capturing on the first message from a resumed node saves two of five traversals of the tree. But every message would carry a stop number, and detach and deletion need a phase in which all are stopped anyway. |
| Telling the nodes | One directive, ordered by term and sequence, repeated in heartbeats | Separate stop and resume commands can be lost or reordered by relays, and a new leader would have to know which had been sent. |
| What a stop waits for | Transfers of ownership only | Reads change no ownership, and may be waiting for a disk. |
| Checking single ownership | A sum of hashes that telescopes over runs | Comparing tables needs all-to-all traffic. The sum also proves that a node that was left out owned nothing. |
| Where job state lives | At the job's home, like a directory shard | At the leader it would need its own replication, and could disagree with the tasks at the cut. |
| Pages of an absent node | Go to their homes | A single heir would serve all their reads. Detach uses the same code. |
| Exporting a live region | A capture that is not committed | A checkpoint would change the cut that a power-on restores. |

These were decided by reasoning, not by building both.

## What went wrong

- The simulator (seed 6) restored cut 2 after cut 2 had been reported as failed. The failure had been reported before it
  was sealed, the power was cut, and a later cut took the same id. An id is now reported only once it is sealed.

## Edge cases

The manual gives the rules. These details were moved from it, and still hold.

### Cuts with unreadable pages

While more disks are lost or damaged than a cut is sure to survive, a requested cut first rewrites the unreadable pages that
their owners have in memory. If others remain, a freeze fails, and so does `floe down`. A checkpoint and `freeze --alarm`, which
rewrites nothing, still save every write, but report `unknown` unless the whole cut can be read by the deadline.

### Early periodic checkpoints

While a job runs, the periodic checkpoint is taken within 2 s if the start or the end of a job, or a plain client's write,
[bars an automatic rollback](../docs/guarantees.md#what-a-failure-costs). For a client that keeps writing, that delay doubles up to the interval, and is
at least nine times the last checkpoint's duration.

### Checkpoints that wait or fail

| Case | Result |
|---|---|
| A job reaches no boundary in half of the deadline | A requested checkpoint fails and names the job. A periodic one keeps waiting. |
| A job has run for 2 s, has no append-only file, and none of its processes has used libfloe or `floe` | It keeps running, and is saved as before its start. A restore runs it again. A command that lacks the task's `FLOE_TASK_TOKEN` or `FLOE_SOCKET` does not count as the job's. |
| A node that the checkpoint needs is silent | No job is stopped. If the jobs have already stopped, they continue after 2 s. |
| A periodic checkpoint fails | It is retried within 30 s. |
| It is late by the interval or the deadline, whichever is shorter, and by at least 5 s | It is **overdue**. `floe status` says `UNPROTECTED`, and names the job, node or phase that it waits for. |

The nodes check again at the cut's instant that every job has stopped. If one has not, as when a detach has moved its home, a
checkpoint or freeze starts again under a new id. Exports and snapshots are served during the wait, also to a step.

Region deletions and changes of membership wait until a running checkpoint has been written.

### Freezes that fail or overlap

| Case | Result |
|---|---|
| The freeze fails | The cluster thaws. |
| An attempt of an alarm fails | It is retried until it completes or you run `floe thaw`. Until the alarm's first deadline, under any leader, jobs can still end their steps. The alarm reports `failed` at that deadline, or once a node with unsaved writes is lost and no job needs to write. Writes then stay blocked. |
| A checkpoint is running | The freeze replaces it, and the checkpoint reports the freeze's cut. |
| Another freeze is running | Both share one cut, and an earlier deadline shortens the wait for boundaries. If the cut misses the second freeze's deadline, that one reports `unknown` and the first continues. |
| Lost disks are being rebuilt | The cut does not wait, and the rebuild continues while frozen. Without `--alarm`, the report waits up to 2 s for it. Repeat `floe freeze` to see the `redundancy` rise. |

### Refused restores

An automatic rollback checks that the cut's fragments
exist, or are intact if it has no parity left, and otherwise leaves the cluster `degraded`.

A restore is refused if a freeze or another restore overtakes it while it waits for the leader.
If for `node_timeout` too few nodes answer to form a leader, it exits: with 3 if a leader may have received the request, and
otherwise with 1.

### The size of the lists of jobs

The cluster's record lists the jobs of every retained cut, and its size is limited:

| Size of the lists | Result |
|---|---|
| Over 512 KiB: about 4,000 entries | Reasons and paths are shortened to 200 bytes. `floe cuts` omits the finished jobs of older cuts. Restart cuts with no completed step expire, the oldest first. |
| Over 2 MiB in pinned cuts | `floe pin` is refused. |
| Over 4 MiB | The last cut omits finished jobs too, and other restart cuts expire, the fewest steps first. |

A restore still brings back the omitted jobs. The drop of such a job's home before the next cut removes it from the list of jobs.

### The timing of a freeze

While a freeze waits for a job or a silent node, the nodes **flush early**. The hosts of tasks do not in the first tenth of its time, unless a node is
silent, and any node backs off while its pages are rewritten. If no job runs, writers are stopped 250 ms after the alarm. An
alarm's first attempt admits no rebuild or change of controllers, and awaits no hung disk's seal.

An alarm has one deadline, the earliest of its requests. Until then a failed attempt leaves writes admitted while a job may be inside
a step, unless its commit may still take effect. Each attempt, and each return of a silent node, divides the remaining time anew.
If the last safe moment falls in the first half of that time, it only stops the writes until the early flush has made room.

### Published manifests

The leader publishes a root of manifests that covers every unmarked node before each sweep, and once there are 8 roots, so that they hold neither garbage nor the old copies of compacted pages.

### The stop point of an export

An export waits only for the transfers of its region, so it can leave out a silent node that is no home and owns none of its pages.

### The order in which restart cuts expire

A restart cut in which the job has completed no step expires when disk space is low. The others expire only if writers are
blocked and nothing else can be freed: one by one, the fewest steps first, and never the last one.
