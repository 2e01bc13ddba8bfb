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
| A cut survives any two lost disks. | Not if it had to be saved without a full, small or failed disk. Its `redundancy` says so. | Every write since the last cut ([W22](bugs/W22-full-disk-is-protected.md), [L40](bugs/L40-small-third-disk.md), [L66](bugs/L66-failed-disk-of-three.md)) |
| A power-on waits at most `node_timeout` for a few absent nodes. | Not if they may have a newer cut, or an older retained cut needs their disks. | Completed cuts ([L60](bugs/L60-power-on-serves-earlier-cut.md), [K49](bugs/K49-older-cut-on-unmounted-disks.md)) |
| A power-on resumes the jobs. | Not after an outage, until a UPS server confirms the mains. | A freeze from which every job resumes ([L87](bugs/L87-power-on-during-outage.md)) |
| Only an outage's freeze thaws by itself. | So does the freeze for a node's restart in a cluster of up to three. | The redundancy of the cuts, with no command at each restart ([L15](bugs/L15-staggered-shutdown.md), [L96](bugs/L96-restart-of-one-of-three.md)) |
| The cluster stays frozen if a UPS server falls silent in an outage. | Not once another node has seen the mains return at the same URL. | The thaw, if one node has lost a server that all share ([W27](bugs/W27-one-url-for-two-servers.md)) |
| As many nodes detach as leave the disks at most 75% full. | Not if a region could then not be rewritten, or the cuts would need disks that are not durable. | Every region stays writable, and every cut restorable ([H15](bugs/H15-detach-leaves-region-unwritable.md), [L92](bugs/L92-detach-onto-lost-disk.md)) |
| `floe revoke` shuts a machine out. | Not while its memory or its disk is needed. | Its unsaved writes ([L17](bugs/L17-revoke-skips-detach.md)) |
| A restore truncates each append-only file. | Not if its size at the cut is unknown, or it has been replaced or written since the restore. The status names it. | Records that no step writes again ([L23](bugs/L23-unmounted-append-file.md), [L24](bugs/L24-append-file-size-at-stop.md)) |
| A snapshot lasts until a restore. | Not if its node has left, and it is unread for an hour or the disks are short of space. | Writers' disk space ([H8](bugs/H8-snapshot-ends-at-drop.md)) |
| No line of up to 64 KiB is broken. | Not while a job's unterminated lines exceed 64 MiB. | The memory of the job's home, and its hand-over ([H25](bugs/H25-lines-broken-with-many-tasks.md)) |
| Buffered asynchronous reads accept region pointers. | Not from FUSE and other file systems that may pin the pages. | The bytes of those reads, in cuts and on other nodes ([L30](bugs/L30-asynchronous-fuse-read.md)) |
| An array may be read with its shape reversed in the other order. | Not a part whose shape also fits without reversing. | The order of its elements ([W240](bugs/W240-partial-snapshot-order.md)) |
| `predicted_freeze_seconds` is an upper estimate. | Not if disks are lost after it was made. `predicted_degraded_freeze_seconds` covers two. | A prediction that is near the time of every other freeze ([H315](bugs/H315-freeze-without-two-disks-exceeds-prediction.md)) |
| Reads are served during a freeze. | From its stop point until it completes, a read of a page that the node lacks waits for the flush. A frozen cluster serves all reads. | The deadline: readers made a flush take 70 s of 20 s, and no priority holds in a switch's queue ([L42](bugs/L42-readers-starve-the-flush.md)) |
| The cut before the last is kept while there is space. | It also expires if no holder set otherwise has room for the migration that restores its rack tolerance. | The last cut, which the loss of that rack would destroy with all others ([H306](bugs/H306-shrinking-set-fills-disks.md)) |
| A cut keeps the newest 4 MiB of each job's output. | Not beyond a tenth of the deadline and 1/16 of a home's disk, and half of its unused credit. The cut's result names those jobs. | The freeze: 128 jobs of a home are 512 MiB that no credit can refuse, since the output already exists ([L41](bugs/L41-job-output-defeats-freeze.md)) |
| Foreground `floe run` streams all output. | By reading: not a spool over 4 MiB whose home is dropped during a freeze. It then exits with 1 and gives `lost_output_bytes`. | The deadline: blocked tasks reach no boundary, and copying up to 128 MiB a job would precede the cut |
| A checkpoint leaves a task's process running. | Not if it has a file open for writing. | The records that its libraries have buffered ([L378](bugs/L378-buffered-records-unreported.md)) |
| A cut inside a `--restartable` step resumes the job. | It pauses the job if a library may still have held records of earlier steps. | Those records, which no step writes again ([K9](bugs/K9-library-buffers.md)) |
