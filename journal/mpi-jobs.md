# MPI jobs

**Problem.** Ocean models are MPI programs that can write restart files. `floe run -- mpirun` was interrupted at step 0 by any freeze.

## One task for each rank
| Option | Result |
|---|---|
| One task and one MPI daemon for each node, as in the prototype | Not built. The nodes of one machine would talk over TCP, a lost node would double another's load, and output would pass through mpirun, so a cut could miss lines. |
| One task for each rank; one daemon for each machine, which starts proxies | Chosen. The rank is its task's child, so placement, cores, output, exit status and fencing need nothing new. |

## Open files
A cut ended each process with an open file, and a checkpoint must restart no rank. So a save flushes, and fixes the job's file version. Every cut then rolls back
to the last save, even one that a pause or a move made and that no cut held. Those have no epoch of their own, so the versions of such a job have 8 more low bits.

- `_gfortran_flush_i4(NULL)` omits units from `NEWUNIT=`, as L25 had found. The example's test lost all earlier records. `INQUIRE(FILE=, SIZE=)` flushes any unit.
- A checkpoint of an invalid save returned an error from the hold. That ended the periodic scheduler, and left all jobs held ([H460](bugs/H460-invalid-save-ends-checkpoints.md)).
- When a paused job's tasks ended at different times, mpirun sometimes printed errors. Each agent now suspends its descendants before it ends its step.

## Agreement
The ranks save at the call after the highest that any has made, so none waits for another before that call. A rank that waits in `floe_complete_save` calls
`MPI_Iprobe`, because its library may still hold sends that a lagging rank needs. That hazard is from reasoning: no test is known to fail without the probe.

## Speed
| Change | Before | After |
|---|---|---|
| `writev` on a socket becomes `sendmsg`, which the node does not observe. Open MPI over TCP, 100 us steps, ratio to mpirun | 0.32, 0.34, 0.39 | 0.81, 0.82, 0.89, against a peer on other cores. With the next change and the same cores, 0.97, 0.98, 1.12. |
| No polling by agents or their nodes, and wake-ups at common instants | 0.63 to 1.15 | 0.87 to 1.16. The variation hides any gain. By the polling policy, a node had spun for 50 ms of every 250. |

A program that does not load libfloe still had its `writev` observed. That conversion is now in a preloaded library, for all ranks of Open MPI.
On 8 cores of a shared Xeon, `mpi.py speed --tcp` with a program without libfloe gave these ratios of medians. Single runs vary by 10%.

| | 60 to 100 us steps | 240 us steps |
|---|---|---|
| Before | 0.77 (3 pairs) | Not measured |
| With the library | 1.15 (7 pairs), 0.988 (17) | 0.89 (7), 0.945 (17), 0.992 (9) |
| And the watchdogs of all agents wake at common instants | Not measured | 0.977 (21) |

`perf` shows what remains: the seccomp filter takes 0.56% of each core, and the agents, their watchdogs and their observers 0.45%. The watchdogs had woken at different times,
so each delayed all ranks. They now coincide, but the variation hides the gain.

## The stall of a checkpoint
The ranks waited for the agents' copy into the space and for the cut's stop point.

| Option | Result |
|---|---|
| A faster copy | Not tried. It waits for dirty credit when the state is large, so it cannot be free. |
| The ranks continue, but their file writes block until the cut | Not built. MITgcm and NEMO write a file in each step. |
| The ranks continue under the next file version, and their hosts withhold their output | Chosen. A freeze, a pause or a move that finds such ranks asks for another save. |

`mpi.py saves --nodes 64 --disk-rate 3 --network-rate 50 --hot-size 200` on 8 cores: the stall fell from 0.47 and 0.72 s to 0.20 to 0.34 s in seven runs, where the writes took 0.14 to 0.23 s.
The rest is three reductions among 64 nodes on those cores, and the skew of the ranks' starts. A job with an `--append-file` still waits, since its home measures those files only at a stop.
An alarm during the copy needs a second save, which the prediction omits. If that is late, the freeze holds the first, and lists the job as interrupted.
The simulator found that a job on one node could stop twice at one boundary ([W551](bugs/W551-mpi-move-after-failed-save.md)).

## Alarm to safe
The guess that the flush waits for the copy was wrong: a freeze already flushes while it waits for jobs. Of 6.55 to 6.62 s in three runs, with a roofline of 5.60 s:

| Part | Seconds |
|---|---|
| The ranks reach their call and write | 0.27 to 0.33, of which the write is 0.13 to 0.18. All disks then start within 0.04 s, and the copy ends at 0.6. |
| The fullest disk's bytes | 5.89 to 6.02. The median disk's take 5.55 to 5.61. |
| Its syncs and idle time, and the commit | About 0.3 |

Seven runs took 1.125 to 1.158 rooflines beyond the write. What remains is the store's balance between disks, and was left as it is.

## Signals
Only the program can tell which step a rank saved, so `--save-check` reports it. Without a check only rank 0 gets the signal ([W572](bugs/W572-signal-save-of-different-steps.md)).
Raising the signal in each rank inside the same collective would also serve programs that do not agree. It was not built, since it needs a wrapper of every collective of both libraries.

## Separate machines
The tests' nodes shared /dev/shm and a host name, which hid that neither library's daemon started on real machines. `tests/mpi/test_mpi_machines.py` now separates both.

## Models
ROMS first differed from a plain run by 2e-4 K. Without Floe, its own restart after 17 steps differed too, and that after 16 did not.
MPICH 4.0.2 with `UCX_TLS=tcp` hung in `MPI_Finalize` in 1 of 3 plain runs, so the test on several machines waits only for its result.
