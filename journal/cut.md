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
