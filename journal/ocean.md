# The ocean model

## Problem
The main job needs a model that is physically credible, gives one digest for any task count, takes one barrier a step,
can repeat any step, and writes each page from one task only.

## Prior work
From memory; none of these papers was opened for this entry. The C-grid is Arakawa and Lamb's. The western boundary
layer is Stommel's and Munk's, and the interior balance that the gyre test checks is Sverdrup's. Weighting velocities by
the square root of the depth, so that the Coriolis average conserves energy, is from Espelid, Berntsen and Barthel.

## Decisions
The alternatives in this section were rejected by reasoning and were not built.

- **Linear equations.** Depth-averaged open-ocean currents are centimetres a second, so advection is negligible at these
  resolutions. A nonlinear free surface would need a second halo row or a second barrier.
- **Forward-backward stepping with one redundant row.** New v needs the new elevation and u of the next row north. A
  band recomputes those two for its northern halo row. Viscosity is added to u afterwards, since including it would
  reach two rows north. Leapfrog needs three time levels and a filter, at half the time step.
- **State scaled by the square root of the depth.** A plain Laplacian of the velocity or of the transport is not
  guaranteed to remove energy where the depth jumps. With the scaling it is, and no corner depths are stored.
- **Walls at 75 degrees.** A polar filter couples a whole row and costs more in some rows than in others. Walls keep every
  row equal in cost, so equal bands are balanced. They cut off the Arctic and the far south of the Ross and Weddell Seas.
- **Each time level is its own array of page-aligned rows.** Interleaving the levels would make a band one extent, but a
  read fault that grows its run would then fetch pages that the owner is writing in the same step.
- **Coefficients live in the space**, so a new process needs no input file. They are floats, to reduce memory traffic.
- **Sine and cosine are rounded to float**, because their last bit may differ between processors and C libraries.
- **Output and deletion are separate steps.** If they were one, a cut after the deletion would leave a step that cannot
  be repeated. A cut inside the output step, between the print and the barrier, repeats the print; the digest line then
  appears once only if the restore drops that step's output.

## Measured
Kernel on a 360 x 150 all-ocean grid, one run each, on a shared AMD EPYC machine. All four gave the same bits in a sampled
value, and the SSE2 and AVX2 builds gave the same digest on ETOPO60.

| Build | ns per cell and step |
|---|---|
| Not vectorized | 9.75 |
| SSE2, the x86-64 baseline | 6.36 |
| AVX2 | 3.71 |
| AVX-512 | 3.31 |

The kernel uses `target_clones` for AVX2. AVX-512 adds too little for a third version. Not tried: skipping spans of land,
which are about a third of the cells; bands would then have to be balanced by their ocean cells.

Long runs with COADS winds, with the largest elevation and speed component at the end:

| Relief | Steps | Model days | Elevation | Speed |
|---|---|---|---|---|
| ETOPO120 | 2,000,000 | 5,716.6 | 0.07 m | 0.04 m/s |
| ETOPO60 | 600,000 | 893.6 | 0.10 m | 0.05 m/s |
| ETOPO40 | 250,000 | 244.9 | 0.10 m | 0.07 m/s |
| ETOPO20 | 80,000 | 39.2 | 0.09 m | 0.09 m/s |
| ETOPO5 | 7,000 | 0.8 | 0.01 m | 0.02 m/s |

## Wrong guesses
- The wave test first expected half of the initial pulse's height, and got 0.433 in 500 m of water. Bottom drag
  accounts for most of the difference (0.455), and the test now includes it.
- Real topography was expected to hide the gyres and to need smoothing. It steers them, but the Kuroshio, the Gulf
  Stream and the Brazil and Somali currents are plain after 8,000 steps on ETOPO60, so the relief is used as it is.
