# The control plane

**Problem.** A cut that was reported must be found after a power cut in which any two disks, the controllers' included,
come back empty or old. Thirty nodes, every controller among them, must be able to leave at once.

**Prior work.** Vertical Paxos and stoppable state machines: reconfigure by stopping one replicated machine and starting
the next from its state. Kubernetes-style controllers: compare the state with the goal, take one step, repeat.

## etcd's data is never reused

The plan was to restart the members, repair wiped ones through etcd's membership calls, and rebuild from seals only as a
last resort. That is three paths, and the rare one matters most. A member with an old disk can also form a majority that
has forgotten a cut.

Every reported state is sealed on all nodes anyway. So a power-on always runs the first phase of Paxos over the nodes,
takes the newest seal and forms a new ensemble. A change of controllers does the same under a compare-and-swap in the old
one. No member ever votes with old data, and the membership calls are not used. A new ensemble serves in 0.3 s
(etcd.md).

Promises were volatile in the first sketch. Two formations could then pick the same round, and one that had reached a
single disk could later outrank weeks of the other. They are now synced in the seal.

## Elections without etcd leases

An etcd lease needs a write or a stream for each renewal, and would have to be simulated. Controllers watch the heartbeats
and raise the term by compare-and-swap. They first ask each other, so that one that wakes from a pause does not depose a
healthy leader.

## Leases

| Option | Verdict |
|---|---|
| A heartbeat renews the lease | Wrong: it may have waited in a socket during the pause. |
| A heartbeat confirms an earlier reply | Needs three rounds to exclude a deposed leader, and one silent node delays everyone's. |
| The node asks, and the leader confirms its term with a read of etcd | Chosen. One read serves all waiting requests. |

For the fence, a watchdog thread loses the race after SIGCONT, and io_uring's workers are stopped with the process. A
timer signal on each thread runs first. Blocking in its handler would also stall threads that only wait in `floe_read`
with a timeout, so the handler drops the page table entries and returns. The node can be stopped between testing its lease
and installing an entry, so its own timer empties the argument of that call.

## What went wrong

- After three controllers restarted, the lowest of them formed the leader. It had no part in the running generation, so
  nothing led it. Nodes with memory now go first.
- With checkpoints off, a job wrote while the first cut that held it was being flushed. That was recorded as a write that
  cannot be recomputed, and the next failure left the cluster degraded. The fault campaign found it. Such writes are now
  recorded by job, and judged when a node is lost.
- GCC 12 passes the object of a member coroutine to the promise's constructor as a reference to a reference. Three natural
  signatures silently did not match, so coroutines outlived their objects. A unit test caught it.

## Not built

A dead home's directory could be rebuilt from the owner tables, which would let any node that only read be dropped. Its
open transfers and untouched pages make that hard to get right, so only nodes that are no home are dropped.

## The fields of the cluster record

These details were moved here from `docs/internals/formats.md`, which defines the terms.

### By subject

| Fields | Contents |
|---|---|
| `term`, `version`, `formation_version`, `leader`, `controllers`, `ensemble_id`, `ensemble_slot` | The leader and its etcd ensemble |
| `lineage_id`, `ancestry` | The creation and the formations that the record descends from |
| `generation`, `epoch`, `mode`, `is_alarmed`, `is_power_freeze` | The generation, the last stop point, and whether and why the cluster is frozen |
| `members`, `homes` | The nodes, with their process and disk ids, and the directory's homes |
| `is_reassigning`, `next_homes`, `departing_nodes`, `dropping_nodes`, `reassignment_version`, `directory_epoch` | The open view change, which a new leader must finish, and the last reset of the directory |
| `job_locations` | Each job's group, home, standby, hosts and idle hosts. A restore replaces them. |
| `placement` | The store's placement map, which is validated before a node adopts the record |
| `regions`, `next_region_page`, `region_version` | The live regions |
| `cuts`, `last_cut_id`, `preparing_cut`, `base_cut`, `previous_base_cut` | The retained cuts, each with its kind, cause, time, pin, job summaries and root |
| `groups` | The named groups |
| `rollback_version`, `is_rolling_back`, `paused_cut`, `requested_cut` | The last or the open rollback of the group by itself |
| `deleted_regions` | The regions that only the base cut still holds. No other group may take their names or pages. |
| `alarm_version`, `omitted_groups` | The open alarm, and the groups that its last cut left out |
| `flush_sample` | The real and the predicted time of the last large cut, for `expected_freeze_seconds` |
| `plain_write_epoch`, `plain_writer`, `job_writes` | The writes since the last cut that an automatic rollback could not recompute |
| `change_epoch` of a member, `published_roots`, `obsolete_root_count`, `published_nodes` | Which nodes have unsaved writes, the manifests that were published since the last cut, and which of those apply to the group |
| `node_timeout_seconds` | The limit of the leases of this generation, whichever node leads it |
| `exports` | The roots of the images that are being exported |
| `ups_histories` | How drained each UPS is that reports no runtime or charge, and whether its forced shutdown has expired |
| `revocation_list` | The newest certificate revocation list |

## Edge cases

The manual gives the rules. These details were moved from it, and still hold.

### Commands that wait

A command uses any node that responds. While the nodes refuse a request, as during a restore, it retries for 30 s.
If no node is running, it fails at once. A frozen cluster refuses `run`, `mpirun`, `pause`, `resume`, `cancel`, `import` and `delete` with
exit code 1; a `pause`, `resume` or `cancel` that was already under way when it froze exits with 3. The progress line of a
request that waits names the frozen state and the unreachable nodes. `thaw` and `verify` wait for a leader for at most 60 s plus
`node_timeout`. `restore` and `thaw` exit with 3 if more than two nodes stay silent for `node_timeout` during their restore, which
continues once they return or `--without` names them.

A command takes effect at most once, even across a change of leader. If you interrupt one that is waiting, it does not start later,
except `freeze --alarm`; work that has begun goes on. A waiting command exits with 1 if a later one overtakes it, as a `freeze`
does a `thaw`.

### Controllers and a new leader

Each controller reads through its
member every second, and the leader replaces the ensemble if a member has exited or two such reads have timed out. Machines halt in
turn after a freeze, so silence does not reduce the number of controllers of a frozen cluster. Nor does a restart: a node that waits for its
readmission is a controller if the ensemble would otherwise be smaller.

If the leader's member answers no read for 1 s, the leader uses another controller's member until its own answers again.

A new leader takes the options of an open restore, the deadline of an alarm's freeze and the operator's override of a silent UPS from
the record, and so too the time of the last request for a freeze. It takes the age of the last cut from the nodes' reports. A detach that it inherits has the configured deadline until its
request is repeated.

### The signal that stalls a client

libfloe removes signal 33 from the masks of raw system calls too. A thread that blocks it in
code that libfloe does not see is stalled only once another thread has
run the handler. The same holds for over 64 threads that such code starts with `clone` within 100 ms.

### Answers under a lease

The leader confirms with etcd that it still leads before it answers from its record too, and a node answers from its own copy only under a lease. A client that is
stopped keeps its lease after its node's process has ended. It also keeps a lock, by which the next process detects it (`linux/mapping/client_lock`).
