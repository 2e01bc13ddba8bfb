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
