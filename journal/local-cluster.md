# Starting and stopping a local cluster

These are design arguments; no alternative was built or timed.

## No process outlives a failed `floe up`
Nodes must outlive a successful `floe up`, but not one that is killed, even with SIGKILL.

- A signal handler alone misses SIGKILL.
- PR_SET_PDEATHSIG cannot be cleared by the parent, so each node would need a second message before the parent exits.
- A supervisor process would be one more thing outside the nodes' process groups for a power cut to miss.

Chosen: all nodes poll the read end of one pipe. A byte commits, and end of file makes each kill its group. No node reads
the byte, so one write commits any number of nodes atomically. `floe demo` never commits.

## Stale pid files
`nodeI/pid` survives a power cut, and its id may be reused. A recorded start time identifies only the group's leader, and
says nothing once the leader is dead and its tasks are not. Chosen: a group is signalled only if a member has
`FLOE_SOCKET` set to that node's socket. A process that is already exiting has no readable environment but may still hold
its ports, so it is awaited and not signalled. Zombies count as gone, since a container's init may never reap them.

## Addresses
Addresses are in the cluster's stored state, so they are permanent, and nothing holds them while the cluster is off. A
machine-wide registry would need a directory that all accounts can write, and would leak when a cluster is deleted with
`rm`. Chosen: draw one of 2,032 blocks and one of 1,276 port groups, avoiding current listeners. A later cluster collides
with a powered-off one with probability 1 in 2.6 million, and the node then fails to listen and says so.

## Seeds
One seeds file for the cluster keeps the directory O(N). It is rewritten after a node joins: otherwise the founder of a
one-node cluster that had grown, once wiped, would know no other node and would form a second, empty cluster.

## Edge cases

The manual gives the rules. These details were moved from it, and still hold.

### Nodes that a power-on waits for

Of `floe up`: It waits for invited machines, and for nodes whose directories are deleted or have failed, as for any silent node. `floe up --node` creates a deleted one again.

### `floe down` without a leader

If a frozen cluster has too few controllers for a leader, `floe down` first starts the stopped members.

### A failed `floe up`

A `floe up` or
`floe demo` that fails or is killed, even with SIGKILL, leaves none of its processes behind. Nodes of an existing cluster may
already have acknowledged writes, so they first detach or freeze, as on [SIGTERM](../docs/detach.md#sigterm). The exception is a member that
`floe up --node` restarts: it starts again and keeps running, unless SIGKILL or a second interrupt comes during its detach. After a failed creation the
logs remain, and the next `floe up --nodes` replaces them.

### Internal files of a node

| Path | Contents |
|---|---|
| `nodeI/members.json` | Further [seeds](../docs/configuration.md#the-seeds-file): the members that the node last knew |
| `nodeI/creation_token` | Exists only until the cluster has been created |
| `nodeI/disk_mount` | The mount point of the disk directory. The node does not start while it is unmounted, unless its disk directory has been moved elsewhere. |
