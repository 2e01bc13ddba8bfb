# Leads

## Reproduced

Independent testers (models) reproduced each of these. None has a fix or a test.

| Area | What happens | Cause |
|---|---|---|
| Undoing, hard links | After the cut a step runs `ln -f archive/1991 forcing`. A restore then overwrites `archive/1991`, and names nothing. It also rewrites a hard-linked backup of a file that the job has replaced by a rename. | `FileRestorer::write_original_file` writes in place into the inode that is now at the path. |
| Undoing, other writers | A restore deletes or overwrites a file that another program has replaced or extended, if the job's writes can explain its size. After `rm -r current; mv queue/2 current` it overwrites the only copy of `queue/2/data`. A file that is renamed back loses its mode, owner and time. | `is_size_explained` has only an upper bound and no inode identity. The rename of a directory does not log its target. |
| Replaced processes | Checkpoints erase a log, and name nothing, if each process truncates it in its first step, or a wrapper renames or removes it. A header repeats, and an exclusive `open` pauses the job. At 36616be only a move or a restore did so. | Only a truncating `open` before the first step is recognized. |
| Exit with an error | A program that returns 1 for `FLOE_STOPPED` skips its `gzclose`. After checkpoints its file is unreadable, and nothing names it. | Only a signal counts as an unflushed exit. |
| Mapped files | A file with a shared mapping and no descriptor is neither undone nor named: 405 increments for 213 steps. A step that creates a directory or a link fails with EEXIST after a rollback. | `list_open_files` sees only descriptors, and the mapping is logged only at its call. |
| Slow processes | With a start of 5 s, an open log and a checkpoint every 3 s, a task made 102 steps in 30 s, against 484 at 36616be. With a thread that outlives `floe_run_task`, a cut took 10 s instead of 0.08 s, and named a complete log. | Each cut replaces the process, whatever that costs. |
| View change | A leaving writer was killed at the stop point, 100 ms after its flush. In 2 of 4 runs it was never dropped, and every freeze failed. | Probably it keeps or regains its change mark, because its client still tries to write. |

## Not diagnosed

Testers and developers (all models) saw each of these, but none is diagnosed or has a test. Most were seen once.

| Area | What was seen |
|---|---|
| Power-on | After a power-on that reached `running`, a reader of completed writes got no answer in 40 s: 2 of 174 runs of 36616be, both on a loaded machine. It hung in `floe_open_region` or a fault. A dropped node rejoins about 150 ms after `running`. It [did not recur](large-nodes.md) in 70 loaded runs, which excludes little. |
| Laptops | With two mains nodes, a laptop's detach took twice a freeze's time, and did not complete with 12 s of runtime. |
| Placement | By a search over plans, a join from 39 to 40 or from 55 to 56 nodes without rack names moves about two thirds of the fragments. On 24 overloaded nodes with slow disks, the redundancy stayed 1 for over 75 s after two restarts. |
| Commands | `floe verify` failed under frequent checkpoints, because its cut expired. Five later runs passed. While a thaw reads its cut, its progress line says that a node is unreachable. A node once got SIGKILL during `floe up` under a Btrfs quota. An evicted job of the last cut is listed until the next cut. |
| Task files | By reading: a write that fails as a Fortran or C++ process exits for a cut is not reported, since those libraries ignore the error and the node sees no call's result. Mixed non-advancing writes and reads of a Fortran stream gave different files with step boundaries. 2,793 sequences did not reproduce it. After an upgrade, a paused job's intact append-only file got the warning that records may repeat. |
| Model | `models/formation.pml` has three nodes and no controllers, so it lacks the rules for racks ([L258 and L320](bugs/README.md)). It also lacks the rule that a copy denies no seal ([L60](bugs/L60-power-on-serves-earlier-cut.md)). |
| View change | A node that reaches the leader but no other node for good stalls a view change, and with it an alarm's freeze. The simulator drew this by accident when two partitions overlapped. |

## Untested

| What | Why |
|---|---|
| XFS quotas that are not enforced | The test skips on a kernel without `CONFIG_XFS_QUOTA`. |
| etcd 3.7, `ibv_reg_mr` and `cudaHostRegister` | They ran only against stand-ins. |
| The end of a login session | Neither test of [L56](bugs/L56-session-sighup.md) runs systemd. |
| A cluster that 36616be stopped at 2^26 epochs | The test of [L375](bugs/L375-epoch-exhaustion.md) edits the seals instead. |
| A refused `malloc` | The test of [K36](bugs/K36-refused-heap-allocation.md) also passes without the second fix. |
| Closing and undoing files on NFS | They have never run there. |
