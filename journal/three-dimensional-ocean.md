# A three-dimensional floe-ocean

**Problem.** The barotropic model has one contiguous halo a step, and ran near MPI's speed. Real models have strided halos of many fields and levels, and
tens of barotropic substeps. A benchmark with that layout ran at 0.07 times MPI's speed. So the main job hid Floe's largest gap.

The model had to communicate as ROMS or MOM does, stay bit-identical for any task count, and be simple enough to check.

| Decision | Chosen | Rejected |
|---|---|---|
| Vertical coordinate | Full cells whose thicknesses all stretch with the surface. The vertical flow follows from continuity, so tracers are conserved and a uniform one stays uniform. | A top level that alone changes can run dry. Terrain-following levels need smoothed relief. |
| Time stepping | Forward-backward, with one old time level. A step never overwrites its input, so it can be repeated, and a cut discards the other level. | Leapfrog or Adams-Bashforth add a level to every cut. |
| Substeps | The elevation is extrapolated by 0.2 substeps, which damps fast waves. The plain mean of the transports then explains the change of elevation exactly. | A weighted filter needs half as many substeps again. |
| Coriolis force | The depth-mean flow has the energy-conserving average of the barotropic model. That of the deviations loses its depth mean. | Passing that mean to the substeps makes part of the rotation explicit over steep relief. Not tried. |
| Vertical advection | Implicit upwind, in the solve that diffusion needs anyway. It is diffusive, but no level is too thin. | Explicit, with a limit that depends on the flow. |
| Memory order | Row, then field and level, then column. Any side of a block, for all fields, is then one strided transfer. | Levels innermost would skip land, but the vertical solves would not vectorize. |
| Halos | 2 ghost cells from 8 neighbours in one call: once for all fields, and once for each further substep. Velocities on the border are computed twice, which saves a second three-dimensional exchange. | Two phases of 4 neighbours double the latency. Wider halos [came later](#wide-halos-and-the-first-step). |
| Neighbours | None are declared. They depend on the relief, which a new process would have to read before its first step. | |
| Digest | The sum of each column's SHA-256, which needs no order. It detects accidents, not an adversary. | A hash of rows needs whole rows, which no block has. |
| Output | Each task samples its block on the relief's grid. Task 0 holds at most 2^23 values of each three-dimensional field. | Parallel NetCDF needs MPI. |

Land is masked and not skipped, so all blocks cost the same. The model is therefore no test of load balancing.

## Checks

| Run | Result |
|---|---|
| Random steep relief, 1, 6 and 40 levels, 300 steps | Volume, heat and salt change by under 1e-13 of their totals. No new extreme of temperature. |
| A channel with a meridional temperature gradient | The shear is within 10% of the thermal wind. |
| 2 degrees, 10 levels, 820 days | Stable. At most 0.28 m/s, and a streamfunction of up to 149 Sv in the Southern Ocean. |
| 1 degree, 20 levels, 58 days | Stable. At most 0.45 m/s. |
| The Mediterranean and the Baltic at 5 minutes, 12 levels, 15 days | Stable. At most 0.67 m/s. |

Not run: a refined grid for more than a few steps, and any size beyond one machine.

## Speed

The first job passed its halos through mailboxes in the region, with a barrier for each exchange. `floe_exchange` replaced that. The two were not timed against each other.

`speed.py --cases ocean-3d` (1 degree, 30 levels, 8 nodes of one core) gave equal digests, but **no valid ratio to MPI yet**. At a load average of 102 on 32 cores,
Floe ran 30 steps/s (20 to 39) and Open MPI 2.5 (2.5 to 3.0). That is no gain: the same MPI program ran 4.7 and 12.5 steps/s minutes later, with other binding and polling,
so its time was spent waiting for cores. The target of 0.9 needs an idle machine.

## Wide halos and the first step

On 16 machines with a round trip of 2 to 3 ms, a step took 3.4 s, of which the tasks computed 1.35 to 2.4 s: each of its 41 exchanges waited for the slowest neighbour.
The figures below are from one Xeon virtual machine. Both twins have the kernel's changes, and no digest or offset in the region has changed.

| Change | Gain alone |
|---|---|
| Up to 16 barotropic ghost cells, and one pass over the rows for up to 15 substeps | 40 substeps need 4 exchanges. At 1 degree on 8 nodes, 39.1 (32.9 to 41.4) to 41.9 (37.4 to 42.7) steps/s. |
| Clones of the kernels for AVX2 and AVX-512 | 41.9 to 54 to 65. At first they gained nothing: `-fPIC` kept GCC from inlining their callees. |
| Both, on a block of 742 x 1238 x 30 alone | 2.87 to 1.90 s a step, one run each |
| Strips of 64, 128, 256 or 512 columns, so that the row buffers fit in the cache | Failed: 2.79, 2.21, 2.01 and 2.02 s. Short lines defeat the prefetcher. |
| A write to each page of the next time level, in address order, before a step | The first step at 20 minutes, on 2 nodes: 1,087 to 546 ms, against 130 for a later one. The step after a discard has the same faults. |
| The same for each row at its initialization | 546 to 202 ms |
| Task 0 reads 16 summaries at a time, and writes NetCDF by rows, with no fill | Not timed. The step had taken 26 s on those machines, for 580 MB that it copied once and wrote twice. |

The first step's faults were most of the gap to MPI in runs of 150 steps, since the twin clears its memory before its clock starts.
