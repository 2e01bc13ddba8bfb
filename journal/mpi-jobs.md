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

A program that saves on a signal does not load libfloe, so its `writev` calls are still observed.

A checkpoint stalls the ranks for 1.4 s where they write for 0.12 s. The rest was not profiled. It includes the agents' copy of 200 MB each into new pages, and the cut's stop point.
Releasing the ranks before that copy needs a cut that takes the job's output and file version from an earlier instant than its pages. That was not built.

## Signals
Only the program can tell which step a rank saved, so `--save-check` reports it. Without a check, ranks that all exit with 0 and change their files are trusted.

## Models
ROMS first differed from a plain run by 2e-4 K. Without Floe, its own restart after 17 steps differed too, and that after 16 did not.
MPICH 4.0.2 with `UCX_TLS=tcp` hung in `MPI_Finalize` in 1 of 3 plain runs, so the tests give it shared memory.
