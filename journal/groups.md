# Groups

With one cut for the whole cluster, one job's endless step blocked every checkpoint (K30), one plain client's write barred every job's
automatic rollback (K55), and the restart of one crashed job rolled back all others. [docs/groups.md](../docs/groups.md) has the behavior.

## Invariants

1. **Groups share no page.** A node refuses a client's access to a region of another group. So the state of a group depends only on its own
   history, and any combination of cuts, one for each group, is a state that the cluster could have had.
2. **A group is always at one instant:** its last cut, plus its own writes since. No restore mixes two cuts of one group.
3. **A rollback of a group changes no other group.** Only a recorded decision discards a write: an operator's restore, the automatic rollback of
   writes that jobs can recompute, or an alarm that names the group in `unsaved_groups`.
4. **The last cuts of all groups fit together.** No two hold the same address, region name or unfinished job name. A deleted region that the
   group's last cut holds leaves a `DeletedRegion`, and a job's name stays with its group until a cut holds the job as finished.
5. **Nothing from before a rollback takes effect after it.** Each group has a `rollback_version`, which has the role that the generation has
   for the cluster. Requests for regions, job locations, task assignments and write marks carry it, and a published manifest is void for a group whose rollback overlaps it.
6. **With no named group, no new state is reachable.** The default group keeps the record's earlier fields, so earlier seals and cuts open as that group.

## Design

**State.** `GroupState` (`control/group_record.h`) refers to the fields that were the cluster's: the base cut, the marks of changed nodes, and the writes and job
states since that cut. A node records its first write once for each group.

**Cuts.** A cut has one *part* for each group that it saves: a `StoredCut` with its own root and manifests. The parts have one id and one
commit. Retention, compaction, verification and exports work on parts, so they needed no new state. `GroupCheckpointer` waits for a group's step boundaries outside the
cut attempt, so a group that never gets there holds no lock.

**Published manifests** list all pages of a node. `obsolete_root_count` says for each group which of them precede its base cut or its last rollback.

**A rollback is a step of the [view change](view-change.md),** which already stops all page traffic, rebuilds the directory, reloads a dropped node's pages and
jobs from the base cut, and is finished by the next leader.

1. The commit that opens the view change sets the group's `base_cut`, `rollback_version` and `is_rolling_back`, and orphans its jobs.
2. Each node ends the group's clients, tasks and jobs, and flushes its links.
3. At a new stop point, the directory's reset deletes the group's pages.
4. The leader commits the regions of the cut. The nodes adopt its pages and jobs.
5. The closing commit clears `is_rolling_back`.

Each repeated attempt takes a new `rollback_version`, so the jobs that a failed attempt adopted are void. The record of step 1 already names the cut that a
power-on restores.

**A partial freeze** is a cut of fewer groups (`leader/cuts/partial_freeze.h`). A silent node that is no home can be left out. A silent home cannot, since it has
directory shards of every group. An alarm therefore drops it at [the last moment](bugs/L726-alarm-discards-group-too-early.md), and gives up its groups: otherwise the power cut would lose all groups.
A plain freeze never discards a plain client's write.

## Rejected

| Option | Why not |
|---|---|
| Each cut also refers to the other groups' latest parts | Every retained cut of a busy group would pin old data of the idle ones. |
| One root for all groups, filtered at a restore | The same, and a group's retention would depend on the others. |
| A generation for each group | The generation scopes every message, the page space and the leader's state. Each would be multiplied. |
| A rollback protocol of its own | It needs the view change's stop, reset and recovery after a leader's death, and would have to exclude it. |
| A freeze without a silent home | Pages in transit through that home could have two owners or none, and the ownership check could not tell. |

## Tests

`floe-sim --groups`, and every even default seed, run jobs and plain clients in several groups, with group checkpoints and restores, under the usual faults.
`GroupOracle` checks that a group is rolled back only for a permitted cause, and to a cut of its own. `sim/group_test.cc` scripts partial freezes and interrupted rollbacks.
`tests/bindings/test_groups.py` and `test_group_faults.py` use real processes.

## Open

- A group's checkpoint stops and write-protects the pages of all groups for its instant, and cuts are written one at a time.
- A lost node with a plain client's writes is not dropped until `floe restore --group`, so the other groups that it changed wait too.
- `floe_list_regions` lists the regions of all groups.
- A named group that has had a job stays in the record until another group takes the job's name.
