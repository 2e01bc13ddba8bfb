# floe-ocean at terabyte sizes

## Problem
The largest public relief at hand gives 606 MB. Task 0 also copied, hashed and wrote the whole state in one step that could not
yield, which at 1 TB fits no machine and would block every cut.

## Decisions
| Question | Options | Choice |
|---|---|---|
| Refined inputs | Repeating each cell K times would make the state compress unrealistically well. | Bilinear interpolation, computed row by row from the unrefined arrays |
| Digest | A hash for each task depends on the task count. One running SHA-256 is serial. | A hash of row hashes. Unrefined runs keep their digest. |
| Output | A full-size file needs a shared disk as large as the model. Cell means need sums across tasks, whose rounding depends on the task count. | Point samples on the relief's grid. The file equals that of `--reference` byte for byte. |
| Yields in time steps | A stop at yields runs no cut callback, so the freeze would flush twice the bytes. | Only the steps that initialize, hash and write yield. |
| More tasks than rows | Scattered empty bands make the neighbours depend on the grid, which a task does not know before `floe_run_task`. | The empty bands come last. |

## Check
ETOPO5 with `--refine 2` (2.4 GB) on 4 nodes, with five freezes and power cuts in the steps that initialize, hash and write,
interrupted no step and gave the digest of `--reference`. A job frozen by f58a96d finished with that release's digest.
