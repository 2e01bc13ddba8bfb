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

- A job's start takes up to three commits with their seals, and a move of tasks two. Before, a node paid one after each cut.
- A request for a job may first go to a former home. The sender then asks the leader for the record.
- Jobs gather on the nodes that run them, so the limit of 128 for each home evicts finished jobs sooner.
- A node counts as a host from just before its first task starts. The home probes it before and after that commit, so that a node that is already
  dead never stays recorded.
