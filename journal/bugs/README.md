# Bugs

The ids and states are model-labelled. **L** loses data or work, **X** is a security hole, **W** gives a wrong answer, **H** hangs or
breaks another promise, and **K** was first recorded as a limit or a test failure.

| Id | Bug | State |
|---|---|---|
| [L1](L1-rack-tolerance-ends.md) | Growth, or one node's restart, ended the tolerance of a rack's loss | partly fixed |
| [L2](L2-laptop-rejoins-under-permit.md) | A laptop rejoined after it was reported safe to power off | fixed |
| [L3](L3-resent-deletion.md) | One deletion also deleted a later region of that name | fixed |
| [L4](L4-freeze-omits-region.md) | A completed freeze lacked an acknowledged region | fixed |
| [L5](L5-down-after-rename.md) | `floe down` skipped the freeze of a cluster whose directory was renamed | fixed |
| [L6](L6-hung-etcd-member.md) | A hung etcd member was never replaced | fixed |
| [L7](L7-homes-undroppable-after-detach.md) | No home could be dropped after a writer's detach | fixed |
| [L8](L8-formation-marks-every-node.md) | After most controllers had rebooted, no node could be dropped | fixed |
| [L9](L9-power-on-discards-paused-writer.md) | A power-on discarded the writes of a paused node | fixed |
| [L10](L10-resent-restore.md) | One restore ran twice, and discarded a later freeze | fixed |
| [L11](L11-interrupted-thaw.md) | An interrupted thaw ended a later freeze | fixed |
| [L12](L12-refused-restore.md) | A refused restore made a minority lead | fixed |
| [L13](L13-power-on-with-a-cut.md) | `floe up --cut` restored the last cut first | fixed |
| [L14](L14-sigterm-gives-up.md) | SIGTERM gave up at the first failed freeze attempt | fixed |
| [L15](L15-staggered-shutdown.md) | Stopping the machines in turn left every cut on one disk | partly fixed |
| [L16](L16-shutdown-onto-laptops.md) | A shutdown of the mains machines moved every cut onto laptops | fixed |
| [L17](L17-revoke-skips-detach.md) | `floe revoke` shut out a silent writer | fixed |
| [L18](L18-interrupted-up.md) | An interrupted `floe up` killed a node that had acknowledged writes | fixed |
| [L19](L19-delete-after-upgrade.md) | After an upgrade, `floe delete` removed the region of a paused job | fixed |
| [L20](L20-leftover-index.md) | A backup that was copied over the disk directories could not be restored | fixed |
| [L21](L21-unheld-job-at-stop-point.md) | A change of membership made a cut save a job in mid-step | fixed |
| [L22](L22-snapshot-in-step.md) | A snapshot inside a step deadlocked with a cut | fixed |
| [L23](L23-unmounted-append-file.md) | An append-only file that was unmounted at a cut was emptied | fixed |
| [L24](L24-append-file-size-at-stop.md) | An append-only file was truncated to its size at the job's stop | fixed |
| [L25](L25-gfortran-units.md) | gfortran units were not flushed | fixed |
| [L26](L26-hidden-python-files.md) | Some Python files were never flushed | fixed |
| [L27](L27-last-good-cut.md) | `last_good_cut` named an abandoned cut, or one that then expired | fixed |
| [L28](L28-dead-clients-write.md) | A killed client's waiting write overwrote a later acknowledged write | fixed |
| [L29](L29-hung-application.md) | An application that hung in munmap blocked its node and the freeze | fixed |
| [L30](L30-asynchronous-fuse-read.md) | An io_uring read from a FUSE file missed the freeze | fixed |
| [L31](L31-old-disks-replace-newer-cut.md) | Old disks started a history that replaced a newer cut | fixed |
| [L32](L32-job-placed-on-dead-node.md) | A job was placed on a dead node, which could then not be dropped | fixed |
| [L33](L33-host-of-finished-task.md) | A node whose task had ended could not be dropped while the job ran | fixed |
| [L34](L34-drop-marks-new-job-home.md) | One drop made a second idle node undroppable | fixed |
| [L35](L35-paused-restore-bars-drop.md) | After `restore --paused`, a job's idle home could not be dropped | fixed |
| [L36](L36-repaired-damage-bars-drop.md) | Damage that had been repaired still barred a drop | fixed |
| [L37](L37-restore-keeps-old-address.md) | A node that a restore took back kept its old address | fixed |
| [L38](L38-rebuild-takes-freeze-space.md) | A rebuild took the space that was reserved for the freeze | fixed |
| [L39](L39-shared-file-system.md) | A file system was counted once for each node | partly fixed |
| [L40](L40-small-third-disk.md) | A small disk among three holders made every freeze fail | fixed |
| [L41](L41-job-output-defeats-freeze.md) | Jobs' kept output defeated the freeze | partly fixed |
| [L42](L42-readers-starve-the-flush.md) | Readers starved the flush of a freeze | fixed |
| [L43](L43-one-fast-disk.md) | Above 12 nodes, one fast disk inflated every dirty limit | fixed |
| [L44](L44-detach-ignores-ups-runtime.md) | A detach was admitted by the configured deadline, not the UPS's runtime | fixed |
| [L45](L45-two-deaths-of-five.md) | Two idle deaths among five nodes left too little rate | fixed |
| [L46](L46-joined-slow-link.md) | The writers never measured their link to a joined holder | fixed |
| [L47](L47-laptops-leave-together.md) | Laptops that left together ran out of battery | fixed |
| [L48](L48-alarm-after-task-move.md) | An alarm just after a task's move interrupts the job | fixed |
| [L49](L49-restarted-freeze-deadline.md) | A freeze that restarted forgot the UPS's shorter runtime | fixed |
| [L50](L50-unreadable-cut-completed.md) | `down` and `verify` exited with 0 for a cut that was known to be unreadable | fixed |
| [L51](L51-drained-ups-forgotten.md) | A power-on forgot that the UPS was drained | fixed |
| [L52](L52-second-silent-ups.md) | A second silent UPS, or one that died with the leader, started no checkpoint | fixed |
| [L53](L53-rollback-undoes-job-commands.md) | An automatic rollback removed an accepted job, or undid `cancel`, `pause` or `resume` | fixed |
| [L54](L54-run-omits-lines.md) | `floe run` omitted lines and exited with 0 | fixed |
| [L55](L55-resent-cancel-and-unpin.md) | One cancel killed a later job, and one unpin undid a later pin | fixed |
| [L56](L56-session-sighup.md) | Rebooting a machine with a `floe up` cluster failed its job | fixed |
| [L57](L57-duplicate-node-id.md) | A second machine with the id of a running node stalled clients or aborted the leader | partly fixed |
| [L58](L58-invite-replaces-file.md) | `floe invite --out` replaced any file | fixed |
| [L59](L59-forgotten-flush-errors.md) | A failed flush or sync was forgotten | fixed |
| [L60](L60-power-on-serves-earlier-cut.md) | A node that missed a seal, or machines from a backup, served an earlier cut | partly fixed |
| [L61](L61-leader-dies-in-ensemble-change.md) | The leader's death while it replaced the etcd ensemble failed a freeze | fixed |
| [L62](L62-record-overflow.md) | Failed jobs overflowed the cluster record | fixed |
| [L63](L63-oom-killer-prefers-node.md) | The OOM killer chose etcd and the node over a job | fixed |
| [L64](L64-spool-in-stop-point.md) | A detach moved a job's spooled output inside its stop point | fixed |
| [L65](L65-compaction-over-repair.md) | Compaction overwrote a repaired fragment with its corrupt copy | fixed |
| [L66](L66-failed-disk-of-three.md) | One failing disk of three, or one failed directory sync, defeated the freeze | partly fixed |
| [L67](L67-restore-of-corrupt-cut.md) | `restore` discarded a readable space for a cut that `verify` had refused | fixed |
| [L68](L68-power-on-with-corrupt-disk.md) | A power-on went ahead with one corrupt disk and two late nodes | fixed |
| [L69](L69-partial-nut-reply.md) | A partial NUT reply raised the deadline from 10 s to 240 s | fixed |
| [L70](L70-rollback-reruns-finished-job.md) | An automatic rollback reran a finished job, or interrupted a healthy one | fixed |
| [L71](L71-picture-overwrites-input.md) | floe-ocean's picture overwrote an input | fixed |
| [L72](L72-hot-writers-share-holder-sets.md) | A few hot writers shared four holder sets, and missed the deadline | fixed |
| [L73](L73-abandoned-stripes-count-as-damage.md) | Abandoned stripes counted as damaged disks, and barred a drop | fixed |
| [L74](L74-small-rack-holds-controller-majority.md) | A small rack held three of the five controllers | fixed |
| [L75](L75-slow-holder-links.md) | Slow links of holders were in no dirty limit | fixed |
| [L76](L76-shared-uplink.md) | Nodes behind one uplink each got credit for all of it | fixed |
| [L77](L77-leaving-nodes-reboot.md) | Leaving nodes that rebooted with their disks failed an alarm's freeze | fixed |
| [L78](L78-large-packets-dropped.md) | A link that dropped only large packets was never relayed | fixed |
| [L79](L79-newunit.md) | A gfortran unit from NEWUNIT= was never flushed | fixed |
| [L80](L80-dropped-host-loses-task-files.md) | A former host was dropped with its tasks' unsynced files | fixed |
| [L81](L81-resume-on-broken-node.md) | A power-on or a resume moved tasks to a node that could not start them, and the job failed | fixed |
| [L82](L82-unlistable-mount.md) | Files below an unlistable root, or in memory, were neither synced nor named | fixed |
| [L83](L83-task-moved-to-bare-mount-point.md) | A task moved to a node without the job's output mount | fixed |
| [L84](L84-wrapped-python-files.md) | Wrapped Python files were never flushed | fixed |
| [L85](L85-exiting-task-skips-boundary.md) | A freeze passed over each boundary at which a process was exiting | fixed |
| [L86](L86-silent-ups-raises-dirty-limit.md) | A server that fell silent in an outage raised the dirty limits | fixed |
| [L87](L87-power-on-during-outage.md) | A power-on during an outage replaced a good freeze with one in mid-step | fixed |
| [L88](L88-late-outage-report.md) | After a long silence, a freeze got more time than the battery had | fixed |
| [L89](L89-detached-primary-halts-early.md) | A detached node permitted its halt in mid-freeze after the members had changed | fixed |
| [L90](L90-reloaded-rate.md) | A rate that SIGHUP lowered did not reach the dirty limits | fixed |
| [L91](L91-old-copy-under-mount-point.md) | A node started on an old copy under its unmounted disk | fixed |
| [L92](L92-detach-onto-lost-disk.md) | `floe detach` moved every cut onto a disk that the status reported as lost | fixed |
| [L93](L93-revoke-in-stopped-cluster.md) | `floe revoke` in a stopped local cluster made its freeze unrestorable | fixed |
| [L94](L94-detach-during-home-reboot.md) | A host detached in mid-step when its job's idle home rebooted | fixed |
| [L95](L95-reads-of-hung-disk.md) | Every read from a hung disk waited 15 s | fixed |
| [L96](L96-restart-of-one-of-three.md) | Restarting an idle node of three froze the cluster | fixed |
| [L97](L97-up-omits-invited-machine.md) | `floe up` discarded the writes of a paused invited machine | fixed |
| [L98](L98-queued-grants.md) | Grants that were queued before the alarm delayed a node's flush | fixed |
| [L100](L100-sweep-blocks-flush.md) | A sweep kept a freeze from leaving out a hung disk | fixed |
| [L101](L101-publication-known-only-to-leader.md) | A repaired disk served an earlier cut after the leader's reinstallation | fixed |
| [L102](L102-no-space-for-a-seal.md) | A disk with no space for its seal defeated the freeze of three nodes | fixed |
| [L103](L103-alarm-during-a-join.md) | An alarm's freeze failed if a node was joining | fixed |
| [L104](L104-unsampled-laptop-rate.md) | A laptop's first dirty limit was too high | fixed |
| [L120](L120-controllers-in-one-eighth.md) | Detached and battery nodes put most controllers into one eighth of the cluster | fixed |
| [L122](L122-laptop-cannot-return-pages.md) | An idle node's death kept a laptop from returning its pages | fixed |
| [L130](L130-snapshots-starve-writes.md) | A loop of snapshots starved a new job's writes | fixed |
| [L131](L131-stale-pending-truncation.md) | A pending truncation kept later cuts from measuring a file | fixed |
| [L132](L132-sigterm-during-task-start.md) | A shutdown during the start of a resumed task failed its job | fixed |
| [L140](L140-fortran-file-with-several-units.md) | A Fortran file with a second unit was not flushed | fixed |
| [L141](L141-forked-child-ignores-sigterm.md) | A task could not terminate its forked children during a shutdown | fixed |
| [L200](L200-blocked-log.md) | A blocked log defeated the freeze | fixed |
| [L201](L201-burst-of-jobs-blocks-record.md) | Many jobs that ended together blocked every cut | fixed |
| [L202](L202-exit-marker-in-node-directory.md) | A hung or read-only node directory defeated a shutdown | fixed |
| [L203](L203-compaction-expires-handover-images.md) | After a writer's detach, each compaction made every node undroppable | fixed |
| [L204](L204-export-replaces-descriptor-file.md) | An export to `/dev/fd/3` replaced a file that was open for appending | fixed |
| [L205](L205-hung-disk-delays-formation.md) | A hung disk delays the formation after most controllers reboot | fixed |
| [L210](L210-disk-without-inodes.md) | One disk without a free inode defeated every freeze | fixed |
| [L212](L212-death-during-reassignment.md) | A node that dies during a reassignment defeats the freeze | fixed |
| [L220](L220-sole-controller-hangs-in-a-change.md) | The only controller's disk hangs while a third node joins | fixed |
| [L221](L221-damage-is-only-counted.md) | A cut counted its damaged disks, but did not name them | fixed |
| [L222](L222-stale-relay-mark.md) | A link that had been relayed never served as a relay again | fixed |
| [L230](L230-unfinished-rebuild.md) | An unfinished rebuild left zeros in an append-only file | fixed |
| [L231](L231-shutdown-ends-output-filter.md) | A shutdown ended the filter of a task's output | fixed |
| [L232](L232-shutdown-ends-workers.md) | A shutdown ended a task's child processes | fixed |
| [L233](L233-restore-overlaps-old-process.md) | A restore started a task while its old process still held its files | fixed |
| [L243](L243-second-stdout-stream.md) | A second stream on a task's output was not flushed | fixed |
| [L256](L256-thaw-restores-unreadable-cut.md) | A thaw discarded readable memory for an unreadable cut | fixed |
| [L258](L258-dead-rack-blocks-formation.md) | A dead rack and one controller's reboot defeated the freeze | fixed |
| [L260](L260-excluded-disk-ends-rack-tolerance.md) | One excluded or failed disk ended the tolerance of a rack's loss | fixed |
| [L263](L263-home-dies-in-neighbor-exchange.md) | The death of an idle home failed a job with neighbours | fixed |
| [L301](L301-program-changes-before-delayed-launch.md) | A task that moved in a frozen cluster started an unchecked program | fixed |
| [L303](L303-memoryless-leader-never-yields.md) | A restarted node that had become the leader never gave way | fixed |
| [L305](L305-weak-charger.md) | A laptop on a weak charger stayed active until its battery was empty | fixed |
| [L308](L308-three-hung-disks.md) | Three hung or failed disks defeated an alarm's freeze | partly fixed |
| [L310](L310-unnamed-racks-lose-tolerance.md) | Without rack names, a node's drop and return ended the tolerance of a rack's loss | fixed |
| [L311](L311-relays-found-too-slowly.md) | Several broken links of the leader found their relays too slowly | fixed |
| [L312](L312-lost-idle-node-beside-silent-writer.md) | A freeze failed if an idle node was lost while a writer was briefly unreachable | fixed |
| [L313](L313-deleted-directory-blocks-freeze.md) | A running node's deleted directory blocked freezes and changes of the controllers | fixed |
| [L320](L320-shrunk-record-has-too-few-seals.md) | A formation could lack a completed cut after the cluster had shrunk | fixed |
| [L330](L330-quota-defeats-freeze.md) | A disk quota defeated a freeze under `PROTECTED` | fixed |
| [L340](L340-netcdf-probe-adds-checksum.md) | The flush after a step changed a NetCDF-4 variable | fixed |
| [L341](L341-netcdf-definitions-miss-cut.md) | A cut omitted the definitions of a NetCDF-4 file without records | fixed |
| [L343](L343-fortran-stream-unit-of-stdout.md) | A cut omitted what an unformatted Fortran unit wrote to /dev/stdout | fixed |
| [L360](L360-restart-forgets-damage.md) | A restart forgot damage found after the last cut, and a thaw discarded the only readable copy | fixed |
| [L361](L361-empty-configuration.md) | A power cut during `floe up --node` left node.toml empty | fixed |
| [L362](L362-etcd-reads-node-directory.md) | With failed node directories, a shutdown could not restart etcd | fixed |
| [L364](L364-export-paths.md) | An export replaced the file of a descriptor, or a dangling symbolic link | fixed |
| [L372](L372-migration-forgets-damage.md) | A migration forgot known damage, so a freeze overstated its redundancy | fixed |
| [L373](L373-alarm-retry-interrupts-job.md) | An alarm's retry saved a job in mid-step with 200 s left | fixed |
| [L374](L374-freeze-interrupts-job-with-time-left.md) | A freeze interrupted a job 3 s into a deadline of 30 s | fixed |
| [L375](L375-epoch-exhaustion.md) | A cluster stopped for good after 2^26 epochs | fixed |
| [L376](L376-descriptor-limit.md) | A node at its descriptor limit aborted, or counted its disk as failed | fixed |
| [L377](L377-layers-in-memory.md) | Disks on an overlay in RAM counted as durable | fixed |
| [L378](L378-buffered-records-unreported.md) | A completed freeze lacked buffered records and named no file | fixed |
| [L379](L379-writer-without-its-disk.md) | The only node with memory could not lead without its disk | fixed |
| [L400](L400-checkpoint-changes-files.md) | A checkpoint without a fault erased or split a task's file | fixed |
| [L410](L410-restore-undoes-other-writer.md) | A restore undid another program's write in place | fixed |
| [L420](L420-short-alarm-waits-for-dropped-node.md) | A short alarm waited for a node that had been dropped | fixed |
| [L430](L430-ensemble-shrinks-after-reboots.md) | The ensemble shrank while rebooted controllers waited for their readmission | fixed |
| [L431](L431-node-reaches-one-peer.md) | A node that reached only the leader stalled a view change and an alarm's freeze | fixed |
| [L432](L432-early-cut-on-upper-bound.md) | A short alarm interrupted a job with most of its time left | fixed |
| [L480](L480-unlogged-truncation-and-rename.md) | A restore missed a truncation through /dev/fd, and renames to unlogged paths | fixed |
| [L520](L520-running-batch-counted-twice.md) | A freeze failed on disks that had room for it | fixed |
| [L542](L542-start-erases-records.md) | A new process erased earlier records, and nothing kept or named them | fixed |
| [L543](L543-renamed-directory-aborts-node.md) | A node aborted when a task renamed the directory of an append-only file | fixed |
| [L550](L550-early-flush-slows-step.md) | A freeze slowed the step that it waited for, and then interrupted the job | fixed |
| [L552](L552-home-of-laptop-job.md) | The death of an idle mains node failed the freeze, if it was the home of a job on laptops | partly fixed |
| [L554](L554-two-nodes-with-one-link.md) | Two nodes that each reached only one other node stalled a drop and an alarm's freeze | fixed |
| [L571](L571-unflushed-rank-files.md) | An MPI job's HDF5 file lacked records after a restart, with no warning | partly fixed |
| [L582](L582-backup-removes-later-output.md) | The restore of a backup removed the source's later output | fixed |
| [L662](L662-freeze-with-one-seal.md) | A freeze on two nodes completed with one seal | fixed |
| [L663](L663-kill-during-lapsed-lease.md) | A process was killed while its last write waited for a lease | fixed |
| [L700](L700-stale-acknowledgement-breaks-link.md) | One delayed handshake packet broke a link for good | fixed |
| [L701](L701-lagging-node-drops-page-request.md) | A node whose record was behind dropped a rejoined node's page request | fixed |
| [L702](L702-fast-disks-fill-first.md) | Fast disks filled first, and a freeze missed its deadline under PROTECTED | fixed |
| [L703](L703-freeze-waits-behind-client-commits.md) | A freeze's commits waited behind every queued change of a client | fixed |
| [L704](L704-thaw-blocks-alarm.md) | A waiting thaw blocked an alarm | fixed |
| [L705](L705-rejoined-disks-count-as-lost.md) | Disks that had rejoined intact still counted as lost | fixed |
| [L706](L706-reconnect-storm.md) | Reconnections filled a slow uplink for good | fixed |
| [L707](L707-flush-collapses-behind-deep-queue.md) | Behind a deep queue the flush sent its stripes again and again | fixed |
| [L708](L708-slow-relay-fails-freeze.md) | One idle node with a slow port failed another node's freeze | fixed |
| [L709](L709-slow-flush-is-no-sample.md) | Slow checkpoints corrected neither the prediction nor the dirty limit | fixed |
| [L710](L710-delete-during-job-hand-over.md) | `floe delete` deleted a running job's region while the job changed its home | fixed |
| [L720](L720-earlier-release-erases-groups.md) | One start of an earlier release erased every named group | fixed |
| [L723](L723-backup-omits-expired-group.md) | A backup completed without a group whose part of the cut had expired | fixed |
| [L724](L724-laptop-defeats-partial-freeze.md) | A silent laptop that other groups needed made them lose their writes | fixed |
| [L725](L725-starting-leader-ignores-alarm.md) | An alarm saved no group if the dead writer had been the leader | fixed |
| [L726](L726-alarm-discards-group-too-early.md) | An alarm discarded a group's writes with much of its time left | fixed |
| [L727](L727-joined-alarm-saves-no-group.md) | An alarm that joined a waiting freeze saved no group | fixed |
| [L728](L728-detach-marks-unrelated-nodes.md) | After a detach, nodes that never held a group's page counted as its writers | partly fixed |
| [L729](L729-unreadable-group-blocks-all.md) | One group's unreadable cut made every group unrestorable | fixed |
| [L730](L730-pin-of-last-cut-in-other-group.md) | `floe_pin_cut(FLOE_LAST_CUT)` pinned another group's cut | fixed |
| [L731](L731-paused-job-gets-no-checkpoint.md) | With a named group, a paused job got no checkpoint | fixed |
| [L732](L732-restore-erases-group-that-cut-lacks.md) | `floe restore --cut` erased a group that the cut lacked | fixed |
| [L733](L733-earlier-node-restores-all-groups.md) | `floe restore --group` rolled everything back on nodes of an earlier release | fixed |
| [L734](L734-upgrade-erases-log.md) | The upgrade erased a frozen job's log | fixed |
| [L744](L744-trial-start-unlinks-shared-file.md) | A trial start unlinked a file that other tasks had open | fixed |
| [L745](L745-flush-of-cut-is-not-recorded.md) | A cut did not record the writes of its own flush | fixed |
| [L746](L746-new-process-overwrites-file.md) | A new process overwrote a file from offset 0 | fixed |
| [L747](L747-stream-counts-as-flushed.md) | Any C stream counted as flushed | fixed |
| [L748](L748-checkpoint-corrupts-files.md) | A checkpoint corrupted a binary file, or erased a preallocated one | fixed |
| [L749](L749-restore-deletes-foreign-data.md) | A restore deleted another program's only copy of its data | fixed |
| [L750](L750-failed-rollback-loses-renamed-file.md) | A failed rollback hid a renamed input, and the expiry deleted it | fixed |
| [L751](L751-stale-size-on-nfs.md) | A cached size let a move or a restore erase a file on NFS | fixed |
| [L752](L752-stale-nfs-caches-after-rollback.md) | On NFS, other hosts saw the files as they were before a rollback | fixed |
| [L753](L753-cached-absence-on-nfs.md) | On NFS, a cached absence hid undo logs or files from a rollback | fixed |
| [L754](L754-later-cut-lacks-files-of-cancelled-job.md) | A later cut lacked the files of a cancelled job | fixed |
| [L765](L765-python-view-overwrites-other-fields.md) | A Python call on a view of some fields overwrote the other fields | fixed |
| [L766](L766-signal-save-drops-shared-files.md) | The second signal save omitted floe-shared/ | fixed |
| [L767](L767-restore-truncates-files-of-finished-mpi-job.md) | A restore truncated or deleted the files of a finished MPI job | fixed |
| [L768](L768-requeue-runs-finished-job-again.md) | A requeue ran a finished job again | fixed |
| [L769](L769-save-signal-is-lost.md) | The one save signal was lost, and no later cut saved the job | fixed |
| [L770](L770-save-signal-harms-children-and-writes.md) | The save signal killed a rank's child or failed a write | fixed |
| [L771](L771-mpich-abort-does-not-end-rank.md) | Under MPICH, MPI_Abort did not end the rank | fixed |
| [L772](L772-save-zeroes-open-restart-file.md) | A save zeroed a restart file that the rank still had open | fixed |
| [L773](L773-save-omits-buffered-records.md) | An MPI save omitted non-advancing Fortran output and the rows of PyTables | fixed |
| [L774](L774-save-truncates-shared-append-file.md) | A failed save or a restore erased other programs' records from an `--append-file` | fixed |
| [L775](L775-pause-kills-output-filter.md) | A pause killed a rank's output filter with its lines | fixed |
| [L776](L776-hdf5-file-cannot-be-reopened.md) | An open HDF5 file of the latest format could not be opened after a restart | fixed |
| [L777](L777-final-restart-files-are-discarded.md) | The GROMACS recipe discarded the final checkpoint | fixed |
| [L901](L901-ended-job-on-unmounted-file-system.md) | The files of an interrupted restore stayed mixed if they were mounted after the power-on | fixed |
| [L912](L912-upgrade-truncates-unrecorded-stream.md) | After an upgrade, a stream that only the old release's freeze had written was truncated and not named | fixed |
| [L916](L916-stream-in-large-object.md) | A checkpoint omitted a C++ stream in a large object | fixed |
| [L917](L917-late-filter-open.md) | A filter that opened its file late lost the first step's lines | fixed |
| [L918](L918-laptops-miss-their-detaches.md) | Laptops that run low together often miss their detaches | fixed |
| [L922](L922-return-during-checkpoint-marks-home.md) | A laptop's return of saved pages made an idle home a writer | fixed |
| [L940](L940-pause-hides-failed-signal-save.md) | A pause succeeded after a failed signal save | fixed |
| [L944](L944-filter-buffer-is-lost-in-crash.md) | A power cut loses the lines that a rank's filter holds in a buffer of its own | open |
| [L946](L946-system-program-gets-no-save-signal.md) | A model in /usr/bin never got the save signal | fixed |
| [L947](L947-save-signal-withheld-from-blocked-call.md) | The save signal was withheld from a blocked call | fixed |
| [L948](L948-helper-with-piped-stdin-delays-saves.md) | A helper with a pipe as stdin added 20 s to each signal save | fixed |
| [L949](L949-exit-trap-delays-save-signal.md) | A trap for EXIT delayed the save signal by 30 s | fixed |
| [L950](L950-second-restore-races-with-file-rollback.md) | A second restore raced with the first one's file rollback | fixed |
| [L951](L951-dropped-node-continues-file-rollback.md) | A node that woke after its loss continued a rollback, over the job's newer output | fixed |
| [L952](L952-slow-callback-blocks-flush.md) | A slow cut callback blocked the flush of a job's files | fixed |
| [L958](L958-killed-restore-mixes-files-of-finished-job.md) | A power cut during a restore left a finished job's files as a mix of two cuts | fixed |
| [L959](L959-job-records-missing-from-budget.md) | The jobs' records were missing from the freeze's budget | fixed |
| [L961](L961-snapshots-take-freeze-reserve.md) | Open snapshots took the disk space of the freeze | fixed |
| [L962](L962-pinned-cuts-take-freeze-reserve.md) | Pinned cuts with job output filled the disks | fixed |
| [L963](L963-new-job-evicts-restart-cut.md) | An unrelated `floe run` replaced a long job that had just failed, and its restart cut expired | fixed |
| [L965](L965-job-output-exceeds-memory.md) | A cut needed five times the jobs' output in memory | fixed |
| [L970](L970-refused-hand-over.md) | A refused hand-over of a job made every later cut fail | fixed |
| [L1060](L1060-start-passes-header.md) | A new process overwrote the records after a header that its start had read or skipped | fixed |
| [L1062](L1062-writeback-error-of-unwatched-file-system.md) | Another program's `sync` hid the writeback error of a task's closed file | fixed |
| [L1070](L1070-cpp-stream-reads-past-header.md) | A C++ stream overwrote the records after a header that its start had read | partly fixed |
| [L1080](L1080-node-reaches-only-previous-leader.md) | A new leader never reached a writer whose only link led to the previous leader | fixed |
| [X1](X1-revocation-withdrawn.md) | A revocation withdrew an earlier one | fixed |
| [X2](X2-predictable-temporary-file.md) | `floe invite` wrote its key into a file of another account | fixed |
| [X3](X3-unbounded-metrics-port.md) | Any local account could abort a node or exhaust its memory through the metrics port | fixed |
| [X4](X4-forged-logind-signal.md) | A laptop's node obeyed `PrepareForSleep` from any local account | fixed |
| [X257](X257-revocation-on-full-file-system.md) | A node that could not store a revocation ignored it | fixed |
| [X350](X350-idle-link-connections.md) | Idle connections to the link port delayed a node's peers | fixed |
| [X743](X743-foreign-undo-logs.md) | Another account could write or delete any file of the cluster's account | fixed |
| [X760](X760-revoked-machine-keeps-etcd-connection.md) | A revoked machine kept an open connection to etcd | fixed |
| [W1](W1-overlapping-transfer.md) | An overlapping floe_write of over 8 MiB stored wrong bytes | fixed |
| [W2](W2-snapshot-after-fork.md) | Forked workers that read the parent's snapshot got another range's bytes | fixed |
| [W3](W3-python-layouts.md) | Python ignored or misrecorded an array's type and order | fixed |
| [W4](W4-restore-without-partitioned-majority.md) | Two generations acknowledged writes after a restore without a partitioned majority | partly fixed |
| [W5](W5-cut-off-node-reports-thawed-freeze.md) | A cut-off node said SAFE after a thaw and a lost write | fixed |
| [W6](W6-second-outage-deadline.md) | The status offered 28 s after an early thaw, but the next outage got 2 s | fixed |
| [W7](W7-overloaded-ups-protected.md) | `OL OVER`, and `OL LB` with no runtime, gave `PROTECTED` | fixed |
| [W8](W8-dropped-node-opens-deleted-region.md) | A dropped node opened a deleted region | fixed |
| [W9](W9-failed-detach-completes.md) | A node detached after its detach was reported as failed | fixed |
| [W10](W10-failed-checkpoint-is-restored.md) | A checkpoint that reported failure was restored | fixed |
| [W11](W11-pin-reports-failure.md) | `floe pin` exited with 1 although it took effect | fixed |
| [W12](W12-up-hides-machine.md) | `floe up --nodes` hid the node of an invited machine | fixed |
| [W13](W13-import-of-mapped-file.md) | `floe import` accepted a file that changed through a mapping | fixed |
| [W14](W14-former-host-size.md) | A former host's size prevented a truncation | fixed |
| [W15](W15-overlong-step-protected.md) | The status stayed PROTECTED while a job could not stop | fixed |
| [W16](W16-handler-before-fence.md) | A program's signal handler read a stale page before the lease fence ran | fixed |
| [W17](W17-false-end-of-stream.md) | After a sem_wait, recv returned 0 on an open socket | fixed |
| [W18](W18-fortran-allreduce.md) | Fortran's floe_allreduce of a strided associate name changed other elements | fixed |
| [W19](W19-region-address.md) | An unprivileged recvfrom with its address in a region lost the datagram | fixed |
| [W20](W20-stopped-client-reads-ended-generation.md) | A client that was stopped across a power-on loaded an overwritten value | fixed |
| [W21](W21-shorter-node-timeout.md) | A leader with a shorter node timeout allowed stale reads | fixed |
| [W22](W22-full-disk-is-protected.md) | `PROTECTED` although the dirty pages did not fit | fixed |
| [W23](W23-silent-disk-counts-as-empty.md) | A new leader refused a region that fits | fixed |
| [W24](W24-failed-disk-intact.md) | A disk that failed all I/O counted as intact | fixed |
| [W25](W25-verify-batch-header.md) | `verify` missed a damaged batch header | fixed |
| [W26](W26-verify-expired-cut.md) | `verify` called a cut that expired meanwhile "not restorable" | fixed |
| [W27](W27-one-url-for-two-servers.md) | One URL for different servers hid a silent one, and one node that lost its server blocked the thaw | fixed |
| [W28](W28-run-repeats-output.md) | After a rollback, `floe run` repeated old output and reported a loss | fixed |
| [W29](W29-wait-loses-job-in-frozen-detach.md) | `floe wait` said "no job named" during a detach from a frozen cluster | fixed |
| [W30](W30-resume-leaves-pending-pause.md) | `floe resume` exited with 0, but an interrupted `floe pause` still paused the job | fixed |
| [W31](W31-nan-sum-bits.md) | The sign of a sum of NaNs depended on the placement | fixed |
| [W32](W32-misread-grids.md) | floe-ocean misread rotated and curvilinear grids, `degrees_west` and a float `missing_value` | fixed |
| [W33](W33-mixed-inputs.md) | floe-ocean mixed two versions of an input across a power cut | fixed |
| [W34](W34-json-export-to-stdout.md) | `--json export` to the standard output appended the report to the data | fixed |
| [W35](W35-cut-callback-exception.md) | A cut callback's exception was ignored at a move | fixed |
| [W36](W36-time-namespace.md) | A client in a time namespace read stale pages | fixed |
| [W37](W37-invite-rack-case.md) | `floe invite --rack A` made another rack than the host file's `A` | fixed |
| [W38](W38-doctor-missing-cluster.md) | `doctor` said "ready" for a cluster that does not exist | fixed |
| [W39](W39-python-launcher-script.md) | The script of a program whose own name ends in `.py` was no program file | fixed |
| [W40](W40-moved-fragment-files.md) | A disk directory that was emptied by `mv` counted as intact | fixed |
| [W41](W41-wait-fails-at-node-restart.md) | `run` and `wait` exited with 1 when the local node restarted | fixed |
| [W42](W42-stale-suspicion.md) | An old suspicion made `verify` call an intact cut unreadable | fixed |
| [W150](W150-interrupted-command.md) | An interrupted or overtaken command took effect | fixed |
| [W230](W230-unmeasured-file-behind-broken-link.md) | A cut during a broken link recorded no size for an append-only file | fixed |
| [W231](W231-linked-append-file-in-memory.md) | An append-only file on tmpfs was not named if its path had a symbolic link | fixed |
| [W232](W232-misread-ocean-metadata.md) | floe-ocean misread four kinds of metadata | fixed |
| [W240](W240-partial-snapshot-order.md) | A part of a snapshot was read in the wrong order | fixed |
| [W241](W241-python-signal-skips-step.md) | A Python task skipped a step if a signal handler raised | fixed |
| [W242](W242-allreduce-floating-point-modes.md) | `floe_allreduce` used a task's floating-point modes | fixed |
| [W250](W250-deletion-outlives-its-reply.md) | A deletion took effect although its caller had got an error | fixed |
| [W321](W321-new-leader-without-memory-reports-safe.md) | A new leader without memory reported SAFE while a silent node had unsaved writes | fixed |
| [W331](W331-read-only-disks-stay-protected.md) | Idle read-only disks stayed `PROTECTED` | fixed |
| [W332](W332-freeze-reports-redundancy-of-dead-node.md) | `floe down` reported the redundancy of a disk that was gone | fixed |
| [W333](W333-status-omits-job.md) | The status omitted a job whose home was changing | fixed |
| [W348](W348-flush-keeps-library-loaded.md) | The flush after a step kept a plug-in loaded | fixed |
| [W363](W363-failed-import-takes-effect.md) | `floe import` exited 1 although its region was complete | fixed |
| [W365](W365-ocean-spellings.md) | floe-ocean read `deg_west` as east, and ignored a capitalized attribute | fixed |
| [W371](W371-alarm-fails-as-rebooted-nodes-return.md) | An alarm's freeze reports a failure as rebooted nodes return | fixed |
| [W380](W380-reopened-file-repeats-records.md) | A file that each step reopened repeated records after a restore | fixed |
| [W381](W381-children-of-stopped-task.md) | A paused task's children kept writing | fixed |
| [W382](W382-snapshot-part.md) | A part of a snapshot had other elements | fixed |
| [W383](W383-run-task-ok-before-done.md) | `floe_run_task` returned `FLOE_OK` for a task that was not done | fixed |
| [W384](W384-late-output-of-child.md) | A child's late output was dropped | fixed |
| [W385](W385-closed-stdout.md) | Commands with a closed stdout exited with 0 | fixed |
| [W386](W4-restore-without-partitioned-majority.md) | A firewall that rejects connections gave two generations | fixed |
| [W387](W387-mtu-black-hole.md) | A port that began to drop large frames left the status `PROTECTED` | fixed |
| [W388](W388-stress-on-the-air.md) | floe-ocean reversed the gyres for a stress on the air | fixed |
| [W398](W398-overdue-checkpoint-not-reported.md) | The status omitted an overdue checkpoint | fixed |
| [W411](W411-restore-leaves-directories.md) | A restore left a job's new directories and links | fixed |
| [W540](W540-record-before-a-yield.md) | A record that preceded a yield repeated, and its file was not named | fixed |
| [W541](W541-rotation-keeps-all-files.md) | The rotation of a large restart file kept every later file from being restored | fixed |
| [W551](W551-mpi-move-after-failed-save.md) | An MPI job on one node moved without a save, and repeated its records | fixed |
| [W570](W570-requeued-output.md) | A requeued command repeated or omitted lines of its job's output | fixed |
| [W572](W572-signal-save-of-different-steps.md) | Ranks resumed from different steps after a save on a signal | fixed |
| [W580](W580-backup-restored-during-rollback.md) | The restore of a backup reported success for an empty cluster | fixed |
| [W581](W581-backup-restored-twice.md) | A second restore of one backup repeated records, and named no file | partly fixed |
| [W583](W583-backup-lacks-a-file.md) | A backup completed although one of its files had been deleted | fixed |
| [W590](W590-disconnected-task-changes-mapped-file.md) | A disconnected task changed a mapped file after a rollback | partly fixed |
| [W655](W655-skipped-signal-mask-filter.md) | On a loaded machine, a thread could block the fence signal and read stale pages | fixed |
| [W711](W711-protected-after-a-power-on.md) | After a power-on the status said PROTECTED, and a second outage interrupted the job | fixed |
| [W712](W712-export-or-verify-delays-step.md) | An export or a verification at the alarm made the freeze interrupt a job | fixed |
| [W713](W713-exit-is-not-predicted.md) | The time to close files was not predicted | fixed |
| [W718](W718-dead-node-clears-metric.md) | A dead node's `floe_node_unreachable` returned to 0 at its drop | fixed |
| [W721](W721-manifest-overlaps-group-restore.md) | Writes that a group's restore had discarded returned after a drop | fixed |
| [W722](W722-export-overlaps-group-restore.md) | An export that overlapped a group's restore wrote zeros | fixed |
| [W735](W735-backup-restores-replaced-job.md) | The restore of a backup brought back a replaced job | fixed |
| [W736](W736-one-cut-resets-unsaved-time.md) | One group's cut reset the unsaved time of all | fixed |
| [W737](W737-last-good-cut-is-abandoned.md) | `last_good_cut` named a cut that a group's restore had abandoned | fixed |
| [W755](W755-missing-undo-logs.md) | Undo logs that were absent, unmounted, moved, damaged or unwritable counted as "nothing changed" | fixed |
| [W756](W756-power-loss-keeps-new-files.md) | A power loss kept files that were created after the cut | fixed |
| [W757](W757-restore-recreates-file-of-other-job.md) | A restore of two jobs created files that the cut never had | fixed |
| [W758](W758-writes-on-file-server.md) | The writes of a node on the file server were never undone | fixed |
| [W759](W759-unobserved-changes.md) | The observer missed reflinks, two kinds of child and two kinds of mapping | fixed |
| [W764](W764-fortran-exchange-of-components.md) | Fortran's `floe_exchange` of a structure's component copied nothing | fixed |
| [W778](W778-mitgcm-recipe-resumes-from-old-fields.md) | The MITgcm recipe resumed from old fields | fixed |
| [W779](W779-restart-directory-is-not-faithful.md) | The restart directory was not restored exactly | fixed |
| [W780](W780-open-mpi-ranks-get-another-path.md) | Open MPI's ranks got another PATH | fixed |
| [W781](W781-freeze-before-first-call-repeats-output.md) | A freeze before the first call after a restart repeated output | fixed |
| [W900](W900-lost-index-before-first-change.md) | The loss of all undo logs went unnoticed if the cut preceded the job's first change | fixed |
| [W910](W910-exit-text-in-compressed-pipeline.md) | Text that the exit prints repeats in `model \| gzip > log.gz` | open |
| [W913](W913-continued-stream-misbehaves.md) | A continued file ignored a seek, reported position 0, and kept a lock | fixed |
| [W914](W914-first-step-reads-at-end.md) | A resumed step read its continued file at the end | partly fixed |
| [W920](W920-jobs-resume-on-drained-ups.md) | Jobs resumed after a power-on although the UPS counted as empty | fixed |
| [W953](W953-yield-hides-long-steps.md) | After one yield, the status ignored the measured step time | fixed |
| [W954](W954-yield-beside-a-collective.md) | A polling step that also called a collective could not be stopped | fixed |
| [W955](W955-fortran-order-disables-sign-check.md) | In Python, `order="F"` disabled the check of an integer's sign | fixed |
| [W956](W956-coarse-charge-gauge.md) | A charge that fell in large, slow steps started no freeze | fixed |
| [W957](W957-ocean-longitude-gap.md) | floe-ocean interpolated across the gap of a regional file | fixed |
| [W960](W960-export-of-replaced-region.md) | An export of a region that was deleted and created again wrote zeros | fixed |
| [W964](W964-periodic-long-step.md) | The status forgot a long step that recurs | fixed |
| [W1063](W1063-start-compresses-history-again.md) | A start that writes its history to a compressed file again repeats the records | open |
| [W1064](W1064-exit-ends-nonadvancing-record.md) | A freeze or a move adds a line break to Fortran's non-advancing output | open |
| [W1071](W1071-truncation-of-pipe-reader-is-skipped.md) | A new process that read a pipe kept a record that it had truncated | partly fixed |
| [H1](H1-failed-power-on-ignores-late-nodes.md) | A failed power-on ignored the nodes that started late | fixed |
| [H2](H2-drop-of-only-intact-copy.md) | A reader got SIGBUS after the drop of the node with the only intact fragment | fixed |
| [H3](H3-leader-undoes-thaw.md) | A new leader undid the operator's thaw | fixed |
| [H4](H4-failed-battery-on-mains.md) | `OL RB` at 0% froze a cluster on the mains for good | fixed |
| [H5](H5-python-reconnect.md) | Python's connect() after a restore returned the ended generation | fixed |
| [H6](H6-lock-waiter-hangs.md) | sem_wait hung after setuid, or when its node died | fixed |
| [H7](H7-lock-call-killed.md) | An unprivileged lock call died with signals blocked, or on a small signal stack | fixed |
| [H8](H8-snapshot-ends-at-drop.md) | A snapshot ended when its node was dropped | fixed |
| [H9](H9-paused-restore-resumes.md) | A new leader ran the jobs of a paused restore | fixed |
| [H10](H10-checkpoint-interval-restarts.md) | Each new leader restarted the checkpoint interval | fixed |
| [H11](H11-closed-snapshot-keeps-space.md) | A closed snapshot kept its disk space | fixed |
| [H12](H12-event-loop-destruction.md) | A node with a pending `floe_write` used freed memory at its exit | fixed |
| [H13](H13-halt-waits-for-join.md) | `floe wait-safe --halt` waited for a join to a halted leader | fixed |
| [H14](H14-no-room-for-etcd.md) | Floe filled the space that etcd needs at a power-on | fixed |
| [H15](H15-detach-leaves-region-unwritable.md) | A detach left a region unwritable | fixed |
| [H16](H16-rebuild-keeps-both-codings.md) | A rebuild kept both codings and filled every disk | fixed |
| [H17](H17-small-disk-blocks-rebuild.md) | One small disk blocked a rebuild | fixed |
| [H18](H18-later-cut-never-expires.md) | After the restore of an earlier cut, the later one never expired | fixed |
| [H19](H19-compaction-blocks-join.md) | A compaction with no space blocked a rejoin | fixed |
| [H20](H20-failed-disk-stops-sweeps.md) | One failed or hung disk stopped all reclamation and every detach | fixed |
| [H21](H21-unreadable-second-battery.md) | An unreadable second battery disabled the detach | fixed |
| [H22](H22-suspend-during-join.md) | A suspend during a join was ignored | fixed |
| [H23](H23-highest-runtime.md) | The thaw waited for half of the highest runtime ever seen | fixed |
| [H24](H24-task-children-outlive-node.md) | Tasks' children kept writing after a crash of their node, or after `floe down` | fixed |
| [H25](H25-lines-broken-with-many-tasks.md) | Lines of 40 KB were broken when 48 tasks printed at once | fixed |
| [H26](H26-staggered-halt.md) | A power-on needed the machine that had halted last | fixed |
| [H27](H27-up-omits-rejoined-nodes.md) | `floe up` left off nodes that had rejoined | fixed |
| [H28](H28-idle-laptop-blocks-rollback.md) | An idle laptop that stayed on made a power-on `degraded` | fixed |
| [H29](H29-read-only-disk-blocks-power-on.md) | One read-only disk of three blocked the power-on | fixed |
| [H30](H30-absent-laptops-block-power-on.md) | A power-on waited for two laptops and one of three mains nodes | fixed |
| [H31](H31-three-frozen-nodes-stall.md) | Three frozen nodes stalled after the death of one | fixed |
| [H32](H32-up-ignores-configuration.md) | `floe up` failed beside an invited machine, and ignored edited configurations | fixed |
| [H33](H33-mixed-address-families.md) | A cluster of IPv4 and IPv6 hosts never formed | fixed |
| [H34](H34-transfer-timeouts.md) | A read overran its timeout behind waiting writes, or with its buffer in a region | fixed |
| [H35](H35-cancel-and-fork.md) | pthread_cancel in a call, or a fork, hung the next call | fixed |
| [H36](H36-upgraded-command.md) | An upgraded `floe` could not freeze running nodes | fixed |
| [H37](H37-invite-by-root.md) | After `sudo floe invite`, the owner could not freeze | fixed |
| [H38](H38-late-detach-report.md) | `detach` without `--deadline` reported 3 s late | fixed |
| [H39](H39-ocean-temporary-files.md) | floe-ocean left `.tmp` files after a move or a power cut | fixed |
| [H40](H40-etcd-is-never-renewed.md) | Elections prevented the renewal of etcd | fixed |
| [H41](H41-exports-starve-checkpoints.md) | Exports starved the periodic checkpoints | fixed |
| [H42](H42-refused-inhibitor.md) | A refused `Inhibit` was never retried | fixed |
| [H43](H43-alarm-thaw-and-expired-shutdown.md) | `floe freeze --alarm` thawed by itself, and a joining node revived an expired `FSD` | fixed |
| [H44](H44-unsynced-disk-mount.md) | `disk_mount` was empty after a power cut | fixed |
| [H45](H45-export-ends-at-detach.md) | An export failed when its node detached, and `FLOE_LAST_CUT` was not found | fixed |
| [H46](H46-wrong-statuses.md) | Concurrent floe_connect calls gave a wrong status, and a Fortran extent of 0 ignored status | fixed |
| [H47](H47-one-writer-fills-its-set.md) | One writer filled its own holder set | fixed |
| [H48](H48-sweep-blocks-detach.md) | A sweep under hot writers blocked every detach | fixed |
| [H49](H49-read-ahead-livelock.md) | Read-ahead beyond the read timeout livelocked an owner's loads | fixed |
| [H50](H50-admission-ignores-holder-sets.md) | Admission counted all disks as one holder set | fixed |
| [H51](H51-failed-power-on-ignores-dropped-holders.md) | A failed power-on ignored dropped holders that started late | fixed |
| [H52](H52-hung-start-after-move.md) | A moved task that hung in its start-up stalled its job, `pause`, `detach` and every checkpoint | fixed |
| [H53](H53-cut-callback-blocks-frozen-detach.md) | After a slow cut callback, no host of the job could detach from the frozen cluster | fixed |
| [H54](H54-failed-starts-move-job-to-laptop.md) | Failed starts on the mains nodes moved a whole job to a battery node | fixed |
| [H55](H55-idle-death-fails-deletion.md) | An idle node's death failed a deletion | fixed |
| [H56](H56-power-on-after-invitation.md) | `floe up --cut` failed after an unused invitation | fixed |
| [H57](H57-failed-power-on-outranks-later-freeze.md) | A failed power-on outranked a later freeze | fixed |
| [H58](H58-renumbered-machine.md) | A running machine that DHCP renumbered never rejoined | fixed |
| [H59](H59-refused-restart.md) | A refused `floe up --node` of all nodes left every cut on one disk | fixed |
| [H60](H60-wait-safe-without-permission.md) | `floe wait-safe --halt --timeout` exited at once without access to the directory | fixed |
| [H61](H61-killed-join-leaves-members-absent.md) | After SIGKILL of `floe up --node`, `floe up` left the new members off | fixed |
| [H62](H62-interrupted-restart.md) | An interrupted `floe up --node` left its nodes detached | fixed |
| [H63](H63-done-task-on-detached-node.md) | A restored job waited forever for the detached node of a task that was done | fixed |
| [H100](H100-restore-during-readmission.md) | A restore that began during a drop never ended | fixed |
| [H101](H101-failed-restore-without.md) | A failed `restore --without` blocked the power-on | fixed |
| [H102](H102-last-member-marked-absent.md) | `floe up` did not start a rejoined node that was the last member | fixed |
| [H103](H103-filter-kills-static-child.md) | The signal mask filter of a non-PIE client killed a static child | fixed |
| [H104](H104-drop-before-the-relay.md) | A node whose link to the leader had just broken was dropped or lost | fixed |
| [H105](H105-fuzzer-finds.md) | A heartbeat's NaN was converted to an integer, and a link probe leaked | fixed |
| [H106](H106-detach-beside-a-slow-one.md) | An urgent detach missed its deadline beside a slow one | fixed |
| [H110](H110-rebuild-on-slowed-disks.md) | A rebuild made no progress on disks that had become much slower | fixed |
| [H111](H111-exports-slow-a-detach.md) | Exports made a detach miss its deadline | fixed |
| [H121](H121-checkpoints-block-leader-detach.md) | The leader could not detach while checkpoints or exports overlapped | fixed |
| [H123](H123-down-without-leader.md) | `floe down` failed after SIGTERM had ended most controllers | fixed |
| [H142](H142-flush-slows-steps.md) | The flush after each step slows some tasks | fixed |
| [H151](H151-unused-invitation.md) | An unused invitation blocked every power-on of one or two members | fixed |
| [H206](H206-new-etcd-member-fills-disk.md) | A new etcd member made an alarm omit a nearly full disk | fixed |
| [H211](H211-raised-network-rate.md) | The dirty limits stay low after SIGHUP has raised `network_rate` | fixed |
| [H244](H244-checkpoint-after-last-step.md) | `floe_checkpoint` after a task's last step waited for itself | fixed |
| [H245](H245-fortran-pipe-input.md) | The flush after a step breaks a Fortran unit that reads a pipe | fixed |
| [H251](H251-failed-up-clears-absence.md) | A failed `floe up` forgot an earlier `--without` | fixed |
| [H252](H252-read-only-disks-not-named.md) | The status did not name the read-only disks that blocked a power-on | fixed |
| [H253](H253-failed-node-directory.md) | A deleted or failed node directory broke the commands of a local cluster | fixed |
| [H254](H254-orphaned-export-node-id.md) | A message named a placeholder as the node of an export | fixed |
| [H255](H255-down-with-invited-leader.md) | `floe down` failed while an invited machine was the leader | fixed |
| [H261](H261-failed-disk-never-safe.md) | A machine with a failed disk was never safe to halt | fixed |
| [H262](H262-restore-waits-for-three-nodes.md) | `floe restore` waited indefinitely if three nodes died during it | fixed |
| [H300](H300-lost-ups-answers-delay-thaw.md) | Lost answers of a UPS server delayed the thaw | fixed |
| [H302](H302-orphans-of-simultaneous-exits.md) | A failed task's child survived if another task exited at the same time | fixed |
| [H304](H304-concurrent-exports-exceed-memory.md) | Concurrent exports exceeded a node's memory bound | fixed |
| [H306](H306-shrinking-set-fills-disks.md) | The migration that restores rack tolerance filled half of the disks | fixed |
| [H307](H307-one-holder-takes-vacated-slot.md) | One disk received all fragments of a lost node, and the rebuild never ended | fixed |
| [H309](H309-negative-infinite-duration.md) | A duration of minus infinity in a message was undefined behaviour | fixed |
| [H314](H314-recoding-detach-prediction.md) | A detach that re-codes its stripes took several times its prediction | fixed |
| [H315](H315-freeze-without-two-disks-exceeds-prediction.md) | A freeze that loses two disks of a small cluster takes longer than predicted | fixed |
| [H334](H334-down-misses-node-without-directory.md) | `floe down` left a node whose directory was deleted | fixed |
| [H335](H335-revoke-fails-on-read-only-credentials.md) | `floe revoke` exited 1 after its effect if a node's credentials were read-only | fixed |
| [H336](H336-up-node-needs-local-member.md) | `floe up --node` failed if only an invited machine was active | fixed |
| [H337](H337-no-exit-beside-hung-disk.md) | A node that could halt did not exit while its disk hung | fixed |
| [H338](H338-no-exit-under-fsfreeze.md) | A node cannot exit while its file system is frozen | no fix possible |
| [H339](H339-btrfs-quota-stalls-writers.md) | Writers stalled for 30 s under a small Btrfs quota | fixed |
| [H342](H342-fortran-asynchronous-status.md) | The flush after a step deadlocked an asynchronous Fortran unit | fixed |
| [H344](H344-hdf5-write-flags.md) | An HDF5 file of the latest format needed `h5clear` after a freeze | fixed |
| [H345](H345-failed-disk-of-colocated-node.md) | A node's failed disk counted as unsynced files of other nodes of its machine | fixed |
| [H346](H346-exit-marker-remains.md) | A killed node left its exit marker in /dev/shm | fixed |
| [H347](H347-shutdown-ends-output-filter.md) | After a shutdown, the file of `model \| tee log` lacks lines | fixed |
| [H349](H349-compressed-flush-releases-lock.md) | The flush of a compressed Python file released the program's lock on it | fixed |
| [H370](H370-stream-delays-detach.md) | The page stream of a move makes a detach miss its deadline | fixed |
| [H389](H389-large-node-blocks.md) | A stop point blocked a node with GiB of writable pages | fixed |
| [H390](H390-job-throttled-after-power-on.md) | A job stayed throttled after a power-on | fixed |
| [H391](../links.md) | A cluster never formed if a host name had two addresses | fixed |
| [H392](H392-flush-initializes-hdf5.md) | The flush after a step initialized HDF5 | fixed |
| [H393](../../CHANGELOG.md#unreleased) | Sectors above 4 KiB failed every freeze | fixed |
| [H394](../etcd.md) | etcd 3.7 has removed a flag that Floe passed (tested only against a stand-in) | fixed |
| [H395](../../CHANGELOG.md#unreleased) | The commands printed for a crashed job left all other jobs paused | fixed |
| [H396](../../CHANGELOG.md#unreleased) | A cancelled job counted as failed, and no command removed a job | fixed |
| [H397](H397-prediction-above-32-barriers.md) | Prediction stops above 32 barriers a step | fixed |
| [H450](H450-connect-to-dead-process.md) | `floe_connect` waited for ever for a killed node that a debugger held | fixed |
| [H460](H460-invalid-save-ends-checkpoints.md) | An invalid save of an MPI job ended the periodic checkpoints | fixed |
| [H553](H553-thaw-restores-for-idle-host.md) | A thaw restored the freeze, because a new host had died before its first step | fixed |
| [H610](H610-returned-pages-change-group.md) | A node's loss rolled back a group that nobody had changed | partly fixed |
| [H611](H611-rebuild-on-slowed-disks.md) | A rebuild made no progress on disks that had slowed down | fixed |
| [H660](H660-two-nodes-with-one-link.md) | Two nodes that each had one link did not reach each other | partly fixed |
| [H661](H661-stall-lowers-dirty-limits.md) | One stalled batch kept every dirty limit low | fixed |
| [H714](H714-checkpoint-stalls-job-on-three-copies.md) | On disks of three copies, the second checkpoint slowed a job 25-fold for good | partly fixed |
| [H715](H715-outage-after-thaw-never-thaws.md) | An outage just after an automatic thaw left the cluster frozen | fixed |
| [H716](H716-restore-deposes-leader.md) | A restore without a rack deposed the leader, and the status advised `floe restore` | fixed |
| [H717](H717-listing-pinned-cuts-is-quadratic.md) | Listing the cuts was quadratic in the pins, and blocked the leader | fixed |
| [H719](H719-scattered-pages-exceed-memory.md) | Scattered pages take more memory than documented | open |
| [H738](H738-mpirun-refused-after-rollback.md) | `floe mpirun` was refused for good after a rollback of the default group | fixed |
| [H739](H739-earlier-libfloe-is-not-refused.md) | A job with an earlier libfloe hung, and blocked checkpoints | fixed |
| [H740](H740-deleted-regions-not-counted.md) | Deleted regions were not counted against the disks | fixed |
| [H741](H741-long-step-blocks-power-checkpoint.md) | One group's long step blocked every group's checkpoint for a silent UPS | fixed |
| [H742](H742-adjacent-region-blocks-restore.md) | A pinned cut could not be restored once another group had created a region | fixed |
| [H761](H761-undo-log-fills-file-system.md) | The undo log took all free space, yet had no room for a large restart file | fixed |
| [H762](H762-task-with-fuse-server-hangs.md) | A task that mounted FUSE hung | fixed |
| [H763](H763-file-calls-fail-with-eintr.md) | `mkdir` and other calls failed with EINTR in libfloe's process | fixed |
| [H782](H782-newer-mpi-cannot-launch.md) | Open MPI 5 and MPICH from 4.2 could not launch on several machines | fixed |
| [H783](H783-save-deadlocks-on-parallel-netcdf-files.md) | A save deadlocked on two parallel NetCDF files | fixed |
| [H784](H784-suspended-rank-keeps-file-lock.md) | A suspended rank's file lock failed the recovered job | fixed |
| [H785](H785-rollback-returns-job-to-ended-allocation.md) | A rollback returned a job to its ended allocation | fixed |
| [H786](H786-signal-save-times-out-early.md) | A signal save was abandoned after 10 s | fixed |
| [H787](H787-calls-change-read-only-region.md) | `read` into a read-only region raised SIGSEGV, and its client could delete the region | fixed |
| [H911](H911-checkpoint-pauses-for-unknown-library.md) | A job returned paused from a checkpoint because it linked an unknown library | partly fixed |
| [H915](H915-deferral-with-unequal-call-counts.md) | A deferred yield blocks a job for 5 s if its tasks make different numbers of exchanges | fixed |
| [H921](H921-failed-host-activated.md) | A node that had already failed became an active host, and caused a rollback | fixed |
| [H924](H924-status-hides-alarm-of-starting-leader.md) | The status advised a restore that a recorded alarm refused | fixed |
| [H941](H941-old-allocation-pauses-job.md) | The command of an ended allocation paused the job in its next one | fixed |
| [H942](H942-save-deadlocks-under-mpich-4-2.md) | A save deadlocked under MPICH 4.2 on several machines | fixed |
| [H943](H943-suspended-task-keeps-own-lock.md) | A suspended task keeps the locks that it has taken | open |
| [H945](H945-background-job-returns-to-earlier-allocation.md) | The restore of an earlier cut returns a background job to an earlier allocation | open |
| [H966](H966-frozen-snapshots-grow-etcd.md) | In a frozen cluster, each snapshot grew etcd's memory | fixed |
| [H967](H967-backup-with-job-output-fills-disks.md) | The restore of a backup whose job output did not fit hung, and left the disks full | fixed |
| [H968](H968-rejoin-reverts-reloaded-rates.md) | A laptop forgot the rates that SIGHUP had applied when it rejoined | fixed |
| [H969](H969-lock-wakeup-interrupts-next-call.md) | After a wait for a lock in a region, the next blocking call can fail with EINTR | open |
| [H976](H976-alarm-late-in-checkpoint-on-three-copies.md) | On disks of exactly three copies, an alarm late in a checkpoint interrupts the job | fixed |
| [H985](H985-failed-signal-save-stalls-in-finalize.md) | A failed signal save stalled the job for 10 minutes | fixed |
| [H986](H986-finished-job-fails-in-read-only-directory.md) | A finished job failed if its working directory was read-only | fixed |
| [H1010](H1010-compression-pins-drain-rate.md) | Compression kept a lowered drain rate low for good | fixed |
| [H1011](H1011-checkpoint-lowers-limits.md) | A checkpoint cut the dirty limits of healthy hosts below their working sets | fixed |
| [H1012](H1012-power-on-lowers-limits.md) | A power-on left healthy hosts with a low dirty limit for their first step | fixed |
| [H1013](H1013-stall-pins-disk-rate.md) | One stall at the end of a flush kept the whole cluster's dirty limit low | fixed |
| [H1045](H1045-relayed-dials-hold-handshake-slots.md) | Relayed dials to a dead rack starved every new link | fixed |
| [H1046](H1046-election-after-restore.md) | A needless election just after a restore of 1,000 nodes | open |
| [H1061](H1061-program-of-32-bits-pauses-job.md) | A restore paused a job that had run a 32-bit program | fixed |
| [H1081](H1081-oracle-restarts-time-of-outage.md) | The boundary oracle counted an outage's time from the capture | fixed |
| [H1082](H1082-pin-refused-beside-full-disk.md) | A pin was refused once another program had filled one disk of three | fixed |
| [H1090](H1090-idle-death-lowers-dirty-limits.md) | An idle node's death shortly before an alarm interrupts a job that is near its dirty limit | open |
| [H1091](H1091-prediction-omits-wait-for-checkpoint.md) | An alarm that waits for a checkpoint exceeds the prediction | open |
| [H1100](H1100-late-drop-beside-slow-leaving-laptop.md) | A dead node is dropped over a minute late while a laptop leaves over a slow link | open |
| [K7](K7-dead-writer.md) | A writer dies with the only copy of its writes | no fix possible |
| [K8](../earlier-limits.md) | Nodes that share a disk each got credit for all of it | fixed |
| [K9](K9-library-buffers.md) | A cut omits what a library has buffered | fixed |
| [K10](K10-permanent-truncation.md) | A restore's truncation of an append-only file was permanent | fixed |
| [K14](K14-suspend-during-a-long-step.md) | A laptop suspended with the only copies of pages | fixed |
| [K15](K15-unmediated-writes.md) | Inline vectored calls, devices and other processes bypass the page protocol | partly fixed |
| [K16](K16-blocked-fence-signal.md) | A thread that blocked signal 33 read stale pages | fixed |
| [K17](K17-child-runs-after-wake.md) | A task's child can write to the job's files after its machine wakes | fixed |
| [K18](K18-changed-module.md) | A job resumed with a changed library or module | fixed |
| [K19](K19-thread-id-locks.md) | A lock that records a thread id could have two owners | fixed |
| [K20](K20-prediction-after-a-start.md) | `predicted_freeze_seconds` was over 100 s just after a node had started | not seen |
| [K21](K21-no-flushed-bytes.md) | A freeze that waited for a drop reported `flushed_bytes` 0 | fixed |
| [K22](K22-repeated-output.md) | A repeated step repeats its output | fixed |
| [K23](K23-slow-steps-after-restore.md) | A restored job seemed to hang | not seen |
| [K24](K24-starved-node-overruns-timeouts.md) | `floe_read` and `floe_write` overrun their timeout on a starved node | fixed |
| [K25](K25-silent-node-stops-sweeps.md) | A silent node or an unreadable cut stops the sweeps of every group | open |
| [K26](K26-writers-on-tiny-disks.md) | Writers might never resume on tiny disks | not seen |
| [K27](K27-full-holder-set-refuses-detach.md) | One full holder set refused a detach | not seen |
| [K28](K28-detach-waits-for-silent-home.md) | Every detach waited for any silent home | fixed |
| [K29](K29-restore-without-a-deadline.md) | `floe restore` waited indefinitely if most controllers died | fixed |
| [K30](K30-endless-step.md) | A step that never ends blocks every checkpoint | partly fixed |
| [K31](K31-unanswered-fsync.md) | `floe down` failed after a FUSE server left an `fsync` unanswered | fixed |
| [K32](K32-protocol-violation.md) | A node aborts on a peer's message that contradicts its ownership of a page | no fix possible |
| [K33](K33-empty-writeback-batch.md) | Nodes aborted on an empty stripe | fixed |
| [K34](K34-invalid-iovec.md) | An invalid `iovec` killed the program | fixed |
| [K35](K35-inline-madvise.md) | An inline `MADV_REMOVE` destroyed a page | fixed |
| [K36](K36-refused-heap-allocation.md) | A node aborts if the kernel refuses it memory | fixed |
| [K37](K37-very-slow-machines.md) | A cluster of very slow machines makes no progress | open |
| [K41](K41-broken-link-of-the-leader.md) | A broken link of the leader delayed a freeze by more than 7 s | fixed |
| [K42](K42-starved-command-returns-late.md) | `floe freeze` returns after its deadline on an overloaded machine | no fix possible |
| [K46](K46-last-cold-pages.md) | Up to 31 cold pages stayed dirty | fixed |
| [K48](K48-battery-ends-before-halt.md) | The UPS battery ended before every machine was safe | fixed |
| [K49](K49-older-cut-on-unmounted-disks.md) | A power-on gave up unmounted disks that an older cut needed | fixed |
| [K50](K50-silent-node-and-damaged-disk.md) | One silent node and one damaged disk failed an alarm's freeze | not seen |
| [K52](K52-not-charging-while-unplugged.md) | A laptop whose battery said `Not charging` with its charger offline stayed active | fixed |
| [K53](K53-silent-laptop-blocks-export.md) | A silent laptop with one written page blocked every export | fixed |
| [K54](K54-unconnected-job-blocks-checkpoints.md) | A job that never used the space blocked all checkpoints | fixed |
| [K55](K55-plain-write-bars-rollback.md) | After a plain client's write, no job recovers by itself until the next cut | partly fixed |
