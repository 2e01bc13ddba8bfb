# Leads

## Failing seeds

At 3ba315a6, 2 of the 10,000 seeds from 11000001 failed: [L1080](bugs/L1080-node-reaches-only-previous-leader.md) and [H1081](bugs/H1081-oracle-restarts-time-of-outage.md).
At f4d6f811, the 2,000 from 12000001 passed. The earlier ones below have no fix or scripted test. A seed replays only on the code that it names.
The causes are inferred.

| Seed and code | What happens | What is known |
|---|---|---|
| 7000240 at 81981bc8 | A file has records twice; the simulator's fault | A dropped node woke and flushed. A simulated flush does not wait for the lease, as a real write does. |
| 7004704 at 81981bc8 | An access after a group's rollback; the simulator's fault | The simulated mapping disconnects no client, and a restore of all groups ended the oracle's allowance. The oracle now allows that until the node's rollback ends. A second reader (a model) found that it can hide no stale read, and 30 real group restores showed no late access. |
| 755 with `--ranks 3`, before "Wait half of a freeze's time" | An alarm of 1 s, just after a restore, ended its wait 25 ms too early. | It was not repeated after the second fix of [L432](bugs/L432-early-cut-on-upper-bound.md). |

## Found by reading, and not tried

| Area | Lead |
|---|---|
| Alarms | The time that an alarm reserves for a drop is an estimate, which no large cluster has checked. An open view change or group restore still precedes the freeze, with no timeout. |
| Prediction | Several of 96 simulated alarms exceeded their prediction, by at most 1.35 s, so no oracle demands that bound yet. Stalled links, the commit queue and an open view change do not enter the verdict. |
| Alarms | After an alarm at 1 MB/s that dropped a node, `floe up` had not returned 150 s later, when the script's timeout ended it. The reload alone needs minutes at that rate. |
| Rejoins | After two machines had rejoined and a host died, the automatic rollback read every fragment, which took 93 s at 2 MB/s. The status still said "0 more disks" two steps after the rejoin. |
| Groups | The `generation` metric ignores group restores. A backup drops its cut's `unsynced_files`. A detach's admission counts only live regions. `restore_choices` may be stale after disks are remounted. |
| Limits | About 5,000 open snapshots should fill the cluster record. Over 2 GiB of job records on one node may abort it. |
| Files | A node that is paused between its lease check and a call of a rollback still makes that call. An ended job's rollback has no lease, and may not be synced. |
| Python | Arrays from before a restore may alias new regions. |
| MPI | A large final copy of restart files may delay a freeze. A repeated USR1 may re-enter a Python handler. |

## Not diagnosed

Testers and developers (all models) saw each of these, but none is diagnosed or has a test. Most were seen once.

| Area | What was seen |
|---|---|
| etcd | `ServesOnlyWithMajority` hung once, since a stopped member's directory was "not empty" at its removal. By reading, the periodic trim had recreated the reserve file, so `stop` now waits for it. No test forces that order. |
| Speed | Two of three benchmark series exceeded their 40 s during Jacobi in place with no binding, and none of three did before the nodes' polling changed. Six further runs of that case took 9 s each. |
| Task files | At a load average of over 200, two cases of `test_job_pauses_if_a_cut_inside_its_step_may_lack_earlier_records` saw a freeze name a second file. Probably that file's sync was too slow. |
| Groups | An alarm once failed instead of becoming partial, when a task's host died 1.5 s after a join. 14 further runs did not repeat it. It may be K7. |
| MPI | An MPICH job was still stalled 75 s after a link had been broken for 100 s, probably by TCP's backoff. |
| Speed | One of three runs of the two-dimensional floe-ocean in `bench/speed.py` exceeded a timeout of 25 s on an idle machine. It was [probably no hang](halos-in-place.md#the-floor-and-the-second-round): 443 smaller runs had none. |
| Commands | A checkpoint that timed out while it flushed twice reported `cut: null`, although its cut had begun. |
| Laptops | With two mains nodes, a laptop's detach took twice a freeze's time, and did not complete with 12 s of runtime. |
| Placement | By a search over plans, a join from 39 to 40 or from 55 to 56 nodes without rack names moves about two thirds of the fragments. On 24 overloaded nodes with slow disks, the redundancy stayed 1 for over 75 s after two restarts. |
| Commands | `floe verify` failed under frequent checkpoints, because its cut expired. Five later runs passed. While a thaw reads its cut, its progress line says that a node is unreachable. A node once got SIGKILL during `floe up` under a Btrfs quota. An evicted job of the last cut is listed until the next cut. |
| Task files | Mixed non-advancing writes and reads of a Fortran stream gave different files with step boundaries. 2,793 sequences did not reproduce it. After an upgrade, a paused job's intact append-only file got the warning that records may repeat. |
| Simulator | A simulated task's flush at a cut does not wait for its node's lease, as a real one does. No seed has shown that. |
| Model | `models/formation.pml` has three nodes and no controllers, so it lacks the rules for racks ([L258 and L320](bugs/README.md)). It also lacks the rule that a copy denies no seal ([L60](bugs/L60-power-on-serves-earlier-cut.md)). |

## From the run with 2 TB

| Area | What was seen |
|---|---|
| Moves | [Moves off starved hosts](where-the-time-goes.md#the-third-run-with-2-tb) stopped the job for 43 to 100 s. After a detach's view change, the rest of the moved pages arrived at under 45 MB/s. |
| Prediction | It reached 295 s in the job's first steps, and 256 s for half a second when one node's rate fell. The alarms took 14 and 16 s against a predicted 107. |
| Migrations | The leader logged `rebalancing failed: node N did not finish in time` three times. The migrations completed. |

## Untested

| What | Why |
|---|---|
| XFS quotas that are not enforced | The test skips on a kernel without `CONFIG_XFS_QUOTA`. |
| etcd 3.7, `ibv_reg_mr` and `cudaHostRegister` | They ran only against stand-ins. |
| The end of a login session | Neither test of [L56](bugs/L56-session-sighup.md) runs systemd. |
| A cluster that 36616be stopped at 2^26 epochs | The test of [L375](bugs/L375-epoch-exhaustion.md) edits the seals instead. |
| A refused `malloc` | The test of [K36](bugs/K36-refused-heap-allocation.md) also passes without the second fix. |
| The reproducer of H389 at its default of 16 GiB | It passed at 8 GiB. It needs 18 GiB of memory. |
| Closing and undoing files on NFS | They have never run there. |

## Possible regressions of speed

`floe import` reached 0.76 GB/s at 2481d0bb and 1.34 at f58a96d, and the `uneven` case 1.31 against 1.44 at 66acf68. They did not run side by side, so the machine may be the cause.
