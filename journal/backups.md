# Backups

A cut could not leave its cluster, and a live copy of the disks was unusable. [docs/backups.md](../docs/backups.md) has the behaviour, and
[docs/internals/backups.md](../docs/internals/backups.md) the format.

## Design

The aim was the least new protocol. The cluster record got no new field, and a worker keeps no state.

| Question | Chosen | Rejected |
|---|---|---|
| What a file holds | Live pages, decoded and compressed again with the store's codec | The stored fragments or stripes: they have dead pages and a shape that depends on the cluster's size. |
| Who copies what | Any node takes the next file | Each node copies its own manifest: after `floe import` one node owns every page. |
| Who coordinates a backup | The command's node, under an export lease | The leader: each change of leader would start the backup again, perhaps after its cut has expired. |
| A failed worker | An overdue file is started a second time | A failure detector: it misses a hung mount and a lost reply. |
| How a backup is loaded | It becomes an unnamed cut, and the first commit of an ordinary restore adds it | Writes through the page protocol, as `floe import` does: they need dirty credit and a clean-up, and cannot create a job in mid-run. A commit of its own: a crash after it leaves a cut and no restore. |
| What keeps the loaded stripes | No sweep runs, in the leader's memory. A new leader starts the load again. | A root in the record that grows with the load |
| A job's id | It stays, since programs name regions and files after `$FLOE_JOB_ID` | A new id, which would have separated the undo logs for free |

## The files of tasks

File versions are generations and epochs, so those of two clusters have no order, and the source may run on. A loaded job therefore gets new undo
logs, and its first rollback also applies those of the source. No cut keeps these, so they count as complete only if one reaches back to the cut.

Three guesses were wrong:

- That a job with no file at the cut needs no warning. Simulator seeds 23 and 32 backed up the checkpoint of a job's start, and the job repeated its records unnamed. The
  warning now follows the job's first logged change, whenever that is.
- That the logs are in the working directory. `floe up` sets `undo_directory`, so the catalog has that path.
- That the first log after a cut has the next version. That of an MPI job has the epoch of the cut, and the cut has the epoch of the save.
