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

## Details moved from docs/ocean.md

The manual keeps the rules. These are their edge cases and mechanisms, under the headings that they had there.

### Options

- `--relief-positive up\|down`: Default: the `positive` attribute; without it, `down` if the name contains `depth`. Required where the sign is ambiguous: if the default would give more land than sea by volume, in a global relief or a variable of depths; or if a regional `depth` or `bathymetry` has both signs and neither `positive` nor a `standard_name` that implies a sign; or if `positive` is neither up nor down.

- `--stress-positive up\|down`: `down` is the stress on the sea, `up` that on the air. Default: the `positive` attribute or the `standard_name`. Without those it is required, unless the stress follows the file's own wind, or both the trade winds and the westerlies.

### Input files

| Property | Accepted |
|---|---|
| Coordinates | One-dimensional, in either order, ascending or descending, also in `degrees_west` or `degrees_south`. Degrees in any other direction are refused. The relief's are equally spaced. |
| Longitudes | Any origin, with or without a duplicate wrap column. A regional relief has walls on all four sides. |
| Packing | `scale_factor`, `add_offset`, `_Unsigned`, `_FillValue`, `missing_value`, `valid_range`, `valid_min`, `valid_max` and NaN. Floating-point bounds of packed integers apply to the unpacked values. Missing relief is land. Missing wind is no stress. Missing tracers are filled from their neighbours. |
| Time | The stress and the tracers are averaged over all records. Any other dimension must have length 1. |
| Units | Relief: m, km, cm, feet, fathoms. Wind: m/s, cm/s, km/h, knots. Stress: Pa, N/m2, dyn/cm2. Temperature: degC, K. Salinity: psu, g/kg, kg/kg. Depth: m, cm, km, dbar. |

Attribute names may be in any case. Projected, rotated and curvilinear grids are refused, with a message that names the dimension, the `grid_mapping` or the entry of
`coordinates`. So is a truncated file. The job fails if a task reads other values in step 1 than task 0 did in step 0.

### The model

| Part | Barotropic | With `--levels` |
|---|---|---|
| Equations | Linear shallow water on the rotating sphere | Hydrostatic and Boussinesq, with a free surface and a quadratic equation of state. Volume, heat and salt are conserved to rounding. |
| Grid | Arakawa C-grid with no-slip coasts and a minimum depth of 20 m | The same. Levels thicken from 10 m, down to at most 6,000 m, and stretch with the surface. |
| Time step | Forward-backward, at 0.9 of the stability limit of the worst cell | That of internal waves, with 25 to 40 barotropic substeps |
| Advection | None | Upwind for momentum, and with limited slopes for tracers. Implicit in the vertical. |
| Forcing | A stress of 1.22 kg/m³ × 0.0013 × \|W\| W, ramped up over the first 3 days | The same. The density's pressure is ramped too. There is no flux of heat or fresh water. |
| Friction | Linear bottom drag of 1 mm/s; Laplacian viscosity that makes the Munk layer at least one cell wide | Also vertical viscosity, diffusion and convection |

### The job

| Step | Work |
|---|---|
| 0 | Task 0 validates the inputs and creates the region `ocean-JOB-ID`. |
| 1 | Each task initializes its band of rows, or with `--levels` its rectangular block. |
| 2 to N + 1 | One time step each. A band reads one halo row of each neighbour in place, and waits only for those two tasks. A block calls `floe_exchange` with 8 neighbours, once for all fields and once for up to 15 substeps. At a cut a task [discards](../docs/c-api.md#dead-data) the time level that it overwrites next. |
| Two more, with `--refine` or `--levels` | Each task hashes and samples its rows; then a barrier. |
| The next | Task 0 writes the output and prints the digest. |
| The last | Task 0 deletes the region. A job that fails or is cancelled leaves it, for `floe delete`. |

### Sizes and speed

Barotropic steps per second with `--reference`, as the range of 3 runs on one core of a shared 32-core AMD EPYC virtual machine
that was busy with other work.

| Relief | Cells | Time step | Region | Halo row | Steps per second |
|---|---|---|---|---|---|
| `etopo120.cdf` | 180 × 76 | 247 s | 1.9 MB | 2 pages | 11,200-15,600 |
| `etopo60.cdf` | 360 × 150 | 129 s | 5.6 MB | 3 pages | 3,760-5,850 |
| `etopo40.cdf` | 540 × 225 | 85 s | 11 MB | 4 pages | 900-1,740 |
| `etopo20.cdf` | 1080 × 450 | 42 s | 41 MB | 7 pages | 210-270 |
| `etopo5.cdf` | 4320 × 1801 | 10.5 s | 606 MB | 26 pages | 16-20 |

### Refinement

- A task holds only its own cells and the input files. The steps that initialize, hash and write yield to a cut.
- The digest is the SHA-256 of each row's SHA-256, or with `--levels` of the sum of each column's. It covers every refined cell.
- The output files stay on the relief's grid. Each value is that of the nearest refined cell or face, and `psi` is
  integrated from those samples.

### Options

The default variable names include `ROSE`, `elevation`, `z`, `topo` and `depth`; `thetao`, `TEMP` and `t_an`; `so`, `SALT` and `s_an`; `UWND`, `u10`, `uas`, `taux`, and last `u`.
A variable whose `standard_name` is a current is never taken for the wind.
