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

## What the tester found

| Finding | Fix |
|---|---|
| A second restore of one backup repeated the first one's records, unnamed: the source's logs were complete, but lacked those changes. | Each restore leaves a marker among them. |
| The rollback removed the source's later output, which the source would never repeat. | It keeps a copy. The source's own later cuts still find the file changed, and name it. |
| During a `floe restore --group`, the restore took that group's previous cut, and reported success for an empty cluster. | The commit is refused. |
| A backup completed although a finished file had been deleted. | The commit checks that each exists. |

## Rates

`bench/backup.py` on 8 cores of a shared Xeon, with random pages that one node owns. The percentages are of the disks' total rate, for a restore with parity.

| Nodes, disk rate, region | Runs | Backup | Restore |
|---|---|---|---|
| 16, 3 MB/s, 384 MiB | 3 | 98 to 99% | 84 to 87% |
| 4, 150 MB/s, 1 GiB | 4 | 98 to 99% | 80 to 87% |
| 4, 10 MB/s, 128 MiB | 1 | 99% | 96% |
| 40, 3 MB/s, 1.5 GiB | 1 | 95% | 88% |
| 40, 3 MB/s, 512 MiB | 2 | 72 to 74%, which is 95% of the fullest disk | 73 to 76% |
| 8 and then 3, 50 MB/s, 2 GiB of smooth doubles | 1 | 90% | 92% |
| 4, unlimited, 1 to 1.5 GiB | 2 | 1.0 GB/s, which is 69 to 71% of a local target's rate | 0.8 to 1.0 GB/s |

Rows 3 to 6, and one run of each other row, precede the limit on reads below.

- A restore ends with the probe of disks and links that every generation starts with. It took 1.0 s of a restore of 6.6 s whose copy ran at 96%, so one under 6 s misses 80%.
- The last row was not profiled. The nodes and the target shared the 8 cores.
- On 16 nodes with 40 MiB dirty, an alarm took 1.77 to 1.80 s alone and 1.81 s during a backup. A checkpoint took 1.8 s and 2.5 to 2.6 s. Each ran twice.

**Congestion.** At first a node opened 8 reads at once. With stripes of 4 MiB on disks that had slowed to 0.5 MB/s, they timed out in the queues and were repeated,
and one backup wrote no file in 120 s. The limit now follows the latency, and only an idle node repeats an overdue file. In the simulator that case takes 2.6 times the disks' time
with the limit, and 6.5 times without. The rest is probably the store, which reads around a holder that takes 2 s for a fragment.

## Open

- A backup that starts again, and a load under a new leader, copy everything again.
- The coordinator holds 32 bytes for each extent of the cut.
- The lease of a coordinator that died keeps its cut for an hour, or until the disks are short of space.
- Nothing has run on NFS.
