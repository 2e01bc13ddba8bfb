# Promises of 66acf68 that conflicted

In each case two promises could not both hold. Floe keeps the one that protects data or an answer.

| Promise of 66acf68 | Exception | What it protects |
|---|---|---|
| A checkpoint holds every job at a boundary. | A job that has never used Floe is saved as before its start. | The checkpoints of all other jobs ([K54](bugs/K54-unconnected-job-blocks-checkpoints.md)) |
| The last restart cut is kept. | Not if a restore has abandoned it, or the lists of jobs exceed 4 MiB. | Writers' progress, and every later cut ([H18](bugs/H18-later-cut-never-expires.md), [L62](bugs/L62-record-overflow.md)) |
| A lost node that only read is dropped. | Not if its tasks' files failed to sync. | Those files ([L80](bugs/L80-dropped-host-loses-task-files.md)) |
| If only jobs wrote, a lost writer causes an automatic rollback. | Not between a job's end and the next checkpoint, which follows within 2 s. | A finished job never runs again ([L70](bugs/L70-rollback-reruns-finished-job.md)) |
| A power-on continues without two silent nodes. | Not if one may have a plain client's unsaved write, or the only seals of the last cut. | Acknowledged writes, and the last cut ([L9](bugs/L9-power-on-discards-paused-writer.md)) |
| A task gets the resource limits of `floe run`. | Not `ulimit -x`, which Linux does not enforce. | A task's children end with it ([H24](bugs/H24-task-children-outlive-node.md)) |
| A failed `floe up` leaves no process. | A node of an existing cluster first detaches or freezes. | Writes that it has acknowledged ([L18](bugs/L18-interrupted-up.md)) |
