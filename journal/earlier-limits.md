# Limits of 66acf68 that have no file of their own

Each other id from K1 to K55 has a file in [bugs/](bugs/README.md).

| Id | Limit | Outcome |
|---|---|---|
| K1, K12 | Old disks restored an earlier cut, and an old fork went unrecognized. | [L31](bugs/L31-old-disks-replace-newer-cut.md), [L60](bugs/L60-power-on-serves-earlier-cut.md) |
| K2 | The reboot of most controllers failed a freeze. | [L8](bugs/L8-formation-marks-every-node.md) |
| K3 | A power-on discarded a paused node's writes. | [L9](bugs/L9-power-on-discards-paused-writer.md) |
| K4 | The only intact copy was dropped. | [H2](bugs/H2-drop-of-only-intact-copy.md) |
| K5 | Two generations acknowledged writes. | [W4](bugs/W4-restore-without-partitioned-majority.md) |
| K6 | Idle nodes could not be dropped. | [L7](bugs/L7-homes-undroppable-after-detach.md), [L8](bugs/L8-formation-marks-every-node.md), [L34](bugs/L34-drop-marks-new-job-home.md), [L212](bugs/L212-death-during-reassignment.md) |
| K8 | Dirty limits were too high. | [L43](bugs/L43-one-fast-disk.md), [L45](bugs/L45-two-deaths-of-five.md), [L72](bugs/L72-hot-writers-share-holder-sets.md), [L76](bugs/L76-shared-uplink.md). Nodes on one file system, or on partitions or volumes of one disk, now divide its probed rate (`FreezeMeetsItsDeadlineOnASharedDisk` in sim/dirty_bound_test.cc). A guest cannot see which disk its host shares, so only a flush shows that. |
| K11 | A cut-off node reported a thawed freeze. | [W5](bugs/W5-cut-off-node-reports-thawed-freeze.md) |
| K13 | A restore discarded the space for an unreadable cut. | [L67](bugs/L67-restore-of-corrupt-cut.md) |
| K25 | Writers stalled for lack of space. | [H18](bugs/H18-later-cut-never-expires.md), [H20](bugs/H20-failed-disk-stops-sweeps.md), [W22](bugs/W22-full-disk-is-protected.md). They [still stall](../docs/capacity.md#disk-space) for the space of pinned cuts, and while an unreachable node or an unreadable cut leaves unknown which stripes are in use. That loses nothing. |
| K38, K39, K40 | UPS servers are unauthenticated, disks are unencrypted, and every node is trusted. | Unchanged [limits](../docs/installation.md#security), whose removal would be a feature |
| K43, K44, K45 | Targets of speed are missed. | Unchanged, and marked in [Performance](../docs/performance.md) |
| K47 | Linux 6.6 is required. AArch64, etcd 3.5 and several NUMA nodes were never run. | Unchanged |
| K51 | LeakSanitizer reported a writeback batch in `AdmissionGivesWayToAnEarlierDeadline`. | It was on code that was never released. `scripts/test-sanitized address` runs that test. |

## Seen once at 66acf68

| What was seen | Outcome |
|---|---|
| An export's reads made a detach miss its deadline. | [H111](bugs/H111-exports-slow-a-detach.md) |
| Idle connections to the link ports held up a power-on. | [X350](bugs/X350-idle-link-connections.md) |
| Creating 2,123 regions with long names and layouts took 280 s, and etcd was renewed every 2 s. | Repeated on three nodes of a busy machine: 512 took 38 s, and 1,818 took 330 s. Each creation writes the whole record. A freeze then took 0.6 s, and a power-on had every region. It stays a limit of speed. |
| A freeze of 4 MiB took 16 s on nearly full disks after joins, on an overloaded machine. | Not seen in that tester's (a model's) 53 later freezes, and not tried again. |
