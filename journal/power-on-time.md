# The time of a power-on without some nodes

**Problem.** Without two destroyed machines, 330 machines took 58.4 s to serve again, and 36 took 53.6 s. The limit is the node timeout of 30 s.

## Where the time went

| Phase, in seconds | 330 simulated nodes, with a cut of 85 MB | 36 machines, 207 GB | 33 local nodes, at a hundredth of the bytes and rates |
|---|---|---|---|
| Until a quorum answers | 1.0 | 2.1 | 1.4 |
| The node timeout, and the rest of the round of probes in which it ends | 31.7 | 30.2 | 30.1 |
| etcd and the seals | 0.3 | 0.6 | 0.4 |
| One lease, with its margin for clock skew. The leader's first poll takes 2 s of it. | 8.1 | 7.4 | 7.5 |
| Checking and loading the cut, and probing the links | 0.9 | 13.7 | 20.6 |

The guess that the 13 s were the loading of the cut and probes of the lost nodes' links was wrong. Those take under 2 s. The restore read **every fragment**, since
the number of lost disks had reached the redundancy. The first simulated run missed that, because its cut was small.

## Changes

**The depth of the check depends on the holder sets.** The rule protects a stripe that has no parity left, of which one corrupt fragment would need a disk that is
only late. Sets are disjoint, so two disks of different sets leave every stripe one parity, as a single lost disk does. The rule now asks the placement map, and counts
the disks that are known to be faulty too. An automatic rollback uses the same rule. With 21 sets, one pair of nodes in 22 shares a set.

**The lease counts from the voters' last etcd member.** A leader grants a lease only after a read of etcd. A formation ends that by its promises, each of which stops a
member. At a power-on no voter has had a member since its start, so each promise says for how long, and the lease counts from the shortest of those times.
That requires a majority of the controllers with their seals among the voters, and no node in `--without`: excluded nodes may have been a majority until a moment ago.

| Seconds until `running`; the builds did not alternate | Before | After |
|---|---|---|
| 330 simulated nodes with a small cut, which shows the lease alone | 42.0 | 36.5 |
| 33 local nodes on a busy machine | 60.5, with both lost disks in one set | 39.9, with them in different sets |
| 110 local nodes | | 37.3 |

## Not taken

| Option | Gain | Why not |
|---|---|---|
| Skip the leader's first poll for the nodes that the formation found silent | 2 s | Built and removed. That poll is the last chance for a paused node with memory, and two tests of `sim/formation_test.cc` rely on it. |
| Infer the end of the grants from the node timeout alone | No new field | Controllers without a leader may still run members, through which a leader that they cannot hear confirms its term. |
| Wait for the lease only before the commit, beside the check of the cut | Under 2 s, once the check is short | The old generation would acknowledge writes after the new one had begun. |
| Cut the last round of probes short | 0 to 2 s | A slow node needs the whole probe timeout. |

## What stands in the way

If both disks are of one set, the restore still reads every fragment of all sets, although only about 37% of that set's stripes lack both.

`FlushSpace.FreezeIsInTimeAlthoughTheFastDisksFillFirst` failed by 17 ms while the downtime was a `double`, which lengthened each probe's reply. Before this change it
fails with 2 of the simulator's seeds 1 to 10, where the freeze exceeds its prediction by 0.31 and 0.82 s. So that is a lead about the prediction.
