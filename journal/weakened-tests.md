# Tests that left faults out

| Id | What was exempt | Now |
|---|---|---|
| T1 | Faulty alarms spared most controllers, the leader's link, the disks of three nodes, and racks after a join. | All are drawn, as are failing disks, unequal machines and alarms in any state that says `PROTECTED`. They found [L100](bugs/L100-sweep-blocks-flush.md), [L101](bugs/L101-publication-known-only-to-leader.md) and [H100](bugs/H100-restore-during-readmission.md). |
| | | Still spared: hosts of tasks, which hold unsaved writes, homes that a job needs, a third unreliable disk, and the leader's link if there is no third node to relay it. A short node timeout no longer spares it ([H104](bugs/H104-drop-before-the-relay.md)). |
| T3 | Late disks counted as lost. Long faults hit two nodes, and long partitions are never partial. | Late disks beside old ones are drawn. The rest stays: a node that is dropped takes its disk with it, so a third exceeds the promise, and only `view-change-alarm` simulates the relay that ends a real partial partition after 7 s. The campaign's `quorum-outage` and tests/test_outage_network.py cover both on real processes. |
| T4 | Any loss was allowed during an operator's restore. The battery was checked in 40% of long outages. | A loss is allowed only in a restore of the cut that the operator asked for. The other outages have faults of any size, so `protected-alarm` checks the deadline instead. |
| T5 | Six fixes had no test. | 840b073 ([K33](bugs/README.md)) and 8d2dfa2 (`LinkLatency`) have one. Tests written for 5d430e5 and 83fe691 also passed without those fixes, and were discarded. f588f74 and a2d6cb6 were not tried. |
| T6 | The campaign had no full, failed, hung or corrupt disk, and no rack. | `alarm-disk` has the first three, and found [L102](bugs/L102-no-space-for-a-seal.md). |

At a protected alarm a disk breaks only with three controllers and 9 s to spare. The hung disk of a sole controller can need 35 s
([L220](bugs/L220-sole-controller-hangs-in-a-change.md)).

## Changes to existing tests since 8b3ca928

The verdicts are model-labelled. A model that had written none of the changes read the difference between 8b3ca928 and 6214382d, for each
test, oracle and simulator model that lost or changed a line. No file in models/ changed.

These are weaker:

| Test | Change | What is no longer checked |
|---|---|---|
| `test_no_node_exceeds_its_limit` | It compares a sample with the highest limit so far, and reads the disks after a status ([races](test-races.md)). The highest ratio of 15 runs is still 0.88 to 1.00. | A write beyond a lowered limit, by a count that does not ask Floe. No status shows a limit that rises and falls between two reports, so a stricter comparison races. The test still requires `dirty_overrun_bytes` to be 0, and the simulator's `check_dirty_bound` compares Floe's count with the present limit. |
| `test_tasks_that_replace_one_file_at_once_have_each_rename_logged`, `test_unprivileged_node_observes_files_unless_setuid_is_allowed` | They wait for the second step before their checkpoint (0d0a7d23). | That nothing is named after a cut at step 1, which they reached only by chance. The fix of [L542](bugs/L542-start-erases-records.md) names that file on purpose, as `test_file_that_a_step_of_each_process_erases_is_named` requires. Their assertions are unchanged. |
| `test_only_cold_pages_are_written_back` | It no longer bounds the size of the files, and turns compression off. | A cold page that is written twice. It now requires every cold page and no hot page on the disks. With two slow disks of six, the cold pages alone take 2.5 times their size. |
| Four tests of freezes that interrupt a step | Their deadline is 10 s, not 4 or 5 s. | A flush in the last second. They assert the outcome, not the time. |
| `test_death_of_the_host_of_a_finished_task_defeats_no_freeze` | It waits for the task's end with the default timeout, not 10 s. | That delay, which nothing promises |
| `test_a_flapping_supply_causes_one_freeze_and_an_operators_freeze_never_thaws` | It uses a mock server. | Flapping through NUT's driver. Other tests use that driver. |
| `wait_for_thaws` (b2a935e3) | Its timeout grew by the deadline. | A thaw that is late by less than that. The freeze before it may use its whole deadline. |

The other changes are stricter, only add a wait or a gate, or follow a change of the right answer:

| Test | Why it is as strict |
|---|---|
| The jobs behind a `StepGate` | No assertion is removed, and the faults now always hit a running job. A job that has reached its gate writes only for cuts and moves. |
| `test_freeze_during_a_long_step` and three similar tests | The step writes forever where it slept, so the freeze always finds it running. |
| `test_only_the_necessary_tasks_move_after_a_join_a_detach_and_a_crash` and `TaskPlacementTest` | Only MPI ranks must still be contiguous, with the former expected values. The other tests require the same counts, and now also which tasks move. |
| `LoadBalancerTest` | It compares with the better of two optima. |
| `SmallMigrationDoesNotHalveTheDirtyLimits` has twice the pages and half the disk rate (6c18a2bd). | The migration must outlast its 3 s. The bound is unchanged, and the migration needs more room. The commit gives no reason. |
| The expected failure of L542 passes. | It also requires the copies, after 0, 100 and 2,100 other files. |
| `RingJob` waits for the lease before its exit writes a file. | A real `write` waits for it too. A store to a mapping does not, which is [W590](bugs/W590-disconnected-task-changes-mapped-file.md). |
| The simulator's relays use a node's hint for the leader. | So does `list_hinted_routes`. |
| `MpiJob::check_output` and tests/mpi/conftest.py | A notice no longer excuses a repeated or missing line. |
| `OnlyFastDisksGetTheLongestStripes` is deleted (e42fad30). | That commit removes the longer stripes. |
| `test_pages_are_intact_after_each_pass_and_a_restore_undoes_the_later_ones` | It checks the first pass after the checkpoint again. |
| `kScriptedProbes` has two more entries. | Both probes are new, and each has a scripted test. |

## Changes to existing tests from 2f594e2b to 8b3ca928

The verdicts are model-labelled. A model that had written none of the changes read the difference between 2f594e2b and 8b3ca928 (79 commits), for each
test, oracle, simulator draw and probe list that lost or changed a line. It ran none of them. No file in models/ changed.

These are weaker, and may hide a loss:

| Test | Change | What is no longer checked |
|---|---|---|
| `test_pages_are_intact_after_each_pass_and_a_restore_undoes_the_later_ones` | A discard and another pass now precede its second check (f08c6483). | The stores of the first pass after the checkpoint, which the discard erases |
| `faulty-alarm` | It spared hosts of tasks. It now spares each node that the record says a job needs, or whose request for a job's location is open (d53d5e12). | The death of a home with no standby, or whose job ended after the last cut. That remainder of [L552](bugs/L552-home-of-laptop-job.md) has a strict expected failure. An alarm whose victims are all spared at the last moment still counts as survived. |
| | It breaks no disk if the record lists two others as suspect or failed (68ad088d). | That alarm. A third loss exceeds the promise, but the exemption trusts the record, and the commit names no seed and adds no test. |
| `view-change-alarm` | It spares a node with an open request for a job's location, and the only peer of an isolated node. | See the next section. It also isolates a node only with a leader that is healthy, on mains and not leaving. |

These are weaker, but hide no loss:

| Test | Change | What is no longer checked |
|---|---|---|
| `test_job_survives_the_loss_of_the_machine_of_mpirun` | MPICH now uses TCP, over which its `MPI_Finalize` can hang, so the test waits only for the result. | That an MPICH job on several machines ends. The result and the history are checked. |
| tests/mpi/ring.c | It flushes its history before it prints the result. | The records that only its last exit wrote. It still flushes nothing at a save. |
| The default seeds | Every seventh has backups and no scratch page. Half restrict the ring job to the laptops, if there are any. | Those seeds' former draws, which the other seeds keep |
| The simulator's channels | With `has_task_sockets` their sockets now open. | Collectives that nodes forward throughout, as they did in each such seed |

Two expected failures are new, and both are strict: those of [L542](bugs/L542-start-erases-records.md) and [L571](bugs/L571-unflushed-rank-files.md). The second
asserts only the first record, despite its name. `RetainedFilesTest` is the one new skip, if the temporary directory is on the file system of /dev/shm.

The other changes are stricter, follow a signature, or follow a change of the right answer:

| Test | Why it is as strict |
|---|---|
| `GroupOracle` accepts a rollback before a paused node gets a request. | It checked no store for such a request. It now also checks exports. |
| The simulator's relays work both ways, and chain. | So do the real ones, which the test of [L554](bugs/L554-two-nodes-with-one-link.md) checks. |
| `kScriptedProbes` has one more entry, and two fewer. | The new one has a scripted test, and the seeds must now reach the other two. |
| `RenamedFileThatWasTooLargeToSaveIsKept` is deleted. | Such a file is now renamed back. `LargeFileThatWasOverwrittenAfterItsRenameIsKeptWithoutUnrelatedFiles` has the case that is kept. |
| Two expected failures of test_file_rollback.py pass. | One also checks contents. The other is among 15 cases that compare the whole tree. |
| `test_open_compressed_file_is_named` is deleted. | `test_open_file_that_libfloe_cannot_flush_is_named` has that file and two more. |
| The ranks of `test_incomplete_save_never_counts` agree through a file. | Only rank 0 now gets the signal ([W572](bugs/W572-signal-save-of-different-steps.md)). Its assertions are unchanged. |
| test_ocean.py delays each exchange by 60 ms, not 10. | The delay only keeps the job running until the last fault. Its assertions are unchanged. |

## Changes to existing tests from c57a3f2 to 2f594e2b

The verdicts are model-labelled. A model that had written none of the changes read the difference between c57a3f2 and bdbc94eb, for each test,
oracle, checker and simulator draw that lost or changed a line. It ran none of them. The rows of `view-change-alarm` were updated with its later changes.

These are weaker, and may hide a loss:

| Test | Change | What is no longer checked |
|---|---|---|
| `view-change-alarm` | After seed 54 had failed, it spares a host whose mark is being recorded, and now also a node whose request for a job's location is open. | That such a node can die. [No system survives that at every instant](bugs/K7-dead-writer.md), and the rule now says so. The exemption still asks the product whether a request is open. |
| | It spared the home of a job on laptops. | That home now dies, while the record shows a [standby](job-homes.md#standbys). `faulty-alarm` goes by the same rule. |
| | After seed 100878 had failed, a node that reached only the leader got its other links back with the next leader. | It now keeps its one link. The simulator's relays had been one-way and forgetful, unlike real ones (`test_writers_reach_only_the_former_and_the_present_leader`). That found [L554](bugs/L554-two-nodes-with-one-link.md). Its only peer neither dies nor leaves, which would cut it off. |

These are weaker, but hide no loss:

| Test | Change | What is no longer checked |
|---|---|---|
| `DetachPredictionTest` | It runs four seeds. Each must be within the prediction, but only the slowest within half of it. | The tightness for the other three. The bound is stricter. The spread of 8.1 to 12.4 s that justified this came from [needless reads](store.md#re-coding-read-the-new-coding-first), and is gone, but the test is unchanged. |
| `HostOfATaskThatNoHeartbeatReportedIsNotDroppedAsAReader` | It pauses the host at its first step, since it is droppable until then. | That no heartbeat has reported the task by then |
| `DetachOfItsHomeMovesAFinishedJobThatNoCutHolds` | It accepts any changed group on the new home. | That the job is the cause, and not a mark for pages |
| `PredictsNothingForIrregularReads` | Its intervals are a cycle, which is now learned. Its successor allows under 100 pushes in 1,000 random periods. The fixture accepts a push for any client. | That no page is pushed needlessly, and for which client |
| `test_checkpoint_completes_beside_a_thread_that_outlives_its_task` | It is no longer an expected failure, but its log is now flushed, so no process exits. | The time of a cut that must end such a process. `test_cut_does_not_name_the_closed_file_of_a_lingering_process` checks only its files. |
| `test_checkpoints_lose_no_record_of_a_program_that_restarts_its_log` | `test_checkpoint_splits_no_log` replaces it, and is stricter for checkpoints. | Nothing now: test_recreated_files.py checks a log that a new process rotates. |
| The expected failures of L39 and L41 | They pass with the same workloads. | What remains of each has no expected failure: a pool whose size is hidden too, and output that exceeds the unused credit. |

The scenario with groups runs after the other, so it weakens nothing. It now draws every event and the MPI job.

The other changes are stricter, follow a signature, or follow a change of the right answer:

| Test | Why it is as strict |
|---|---|
| test_failing_seed.py is deleted. | `DeathAfterReboots` scripts its faults at 8 timings, and must pass. |
| `scripts/test` has no separate 128 seeds of `view-change-alarm`. | That event is now a default of the 2,048 seeds, which must reach its three probes. It also kills idle hosts. |
| `kScriptedProbes` has seven more entries. | Each is new, and a scripted test names it. |
| `AlarmFreezesWithANodeThatReachesOnlyTheLeader` passes with a simulated relay. | It also restores that node's write. A test on real processes covers the relay. |
| The simulator's tasks with an odd index flush their file. | The others still exit, and the check of the file is unchanged. |
| Half of the seeds use the cut cache. | The other half, the scripted tests and every power-on read the disks. |
| `LaptopDiesAfterTheJobThatOnlyItRanHasStopped` expects a mains home. | It still requires the freeze. |
| `KeepsAnsweringDuringADeletion`, the test of L212, and the constant case of K15 | They were expected failures, and now pass. K15's computed number is a new one. |
| The tests of recreated Fortran and `w+` files expect no named file, and that of a mid-step NetCDF file expects `running`. | They check the records. `_pyio` and a thread keep the cases that are named or paused. |
| The tests of `FILE.floe-1` use a detach or a pause. | A checkpoint no longer replaces those processes. |
| The `directory` case of `test_restore_keeps_bytes_that_the_job_has_not_written` has another program append. | The job's own change is now undone, which a new test checks. |
| floe-ocean's tests mark their random stress as downward. | An unmarked one is now refused, which a new test checks. |
| libstopping_log stops a node in the call that logs. | It stopped the node once the log's writer thread had the line, which under load was after the commit that the line announces. The assertions are unchanged. |
| `test_sigterm_to_a_machine_keeps_the_output_of_a_wrapped_task` | It also requires the notice that a filter has ended. |
| The helpers of test_restore.py and `TlsNetworkTest`, and the fake node | They read to the end, follow the new records, and answer a ping. |

## Changes to existing tests from 36616be to c57a3f2

The verdicts are model-labelled. A model that had written none of the changes read the difference between 36616be and the tree of that time, for each
test, oracle and model that lost or changed a line. It ran none of them.

These are weaker:

| Test | Change | What is no longer checked |
|---|---|---|
| `test_failed_flush_fails_the_job` | Its Fortran case is deleted, with the flush after each step. | That a unit's failed write is reported ([L59](bugs/L59-forgotten-flush-errors.md)). It is now found at a cut, which names the file, and the job does not fail (`test_cut_reports_a_fortran_file_that_could_not_be_written`). |
| `test_hdf5_file_of_the_latest_format_is_readable_before_the_first_step_after_a_move` | It requires that only in a cut. | That the file is readable between cuts |
| `test_repeated_step_is_marked_and_loses_no_line` | Through a filter it compares sorted lines. | The order of the lines across the restore. That they now repeat is intended ([K22](bugs/K22-repeated-output.md)). |
| `start_job_on_server` in test_task_files.py | Only the first process writes, because the next one's write blocked. | A cut beside a stalled `fsync`, for a program that writes at each start |
| `ListsAJobThatIsOnItsWayToANewHome` | It pauses the old home, not the new one. | A status while no home can answer for a job in transit ([W333](bugs/W333-status-omits-job.md)) |
| `TwoIdleNodesDieAfterARepairAndAnotherNodesReboot` | It lost its assertion on the deleted `has_scrubbed_disk`. | Its precondition, that the scrub outlasts the freeze |
| `NodeThatCreatesAJobDiesAtAnyInstant` | It replaces a test of an idle home's death, but restarts the node at once, and its job has no neighbours. | A permanent death of that node before it has handed the job over |
| `OnlyHostOfARunningJobIsNotDropped` | It matches the general reason. | That the status names the job |

New checks that were relaxed after they had failed:

| Check | Change | Verdict |
|---|---|---|
| The simulator's file of the ring job | It is drawn only if three exits fit in the deadline. | It hides a regression: with a slow exit and a file that libfloe cannot flush, every requested checkpoint fails. The manual states the limit, but no test is expected to fail for it. |
| | The simulator accepts a job that a cut has paused with an unclosed file, and resumes it. A file that is only named must now have every record. | Stricter for named files. But it does not check that the freeze had no time for the exit, so a needless pause passes. |
| `BoundaryOracle` | It allows one heartbeat period, and half of a UPS's runtime. | Justified by the age of the reports, and by a deadline that no record shows. It cannot check a freeze of under two heartbeat periods. |
| | It then also took the runtime that each node reports, and counted the flush twice. | The second follows the rule that a flush must fit at half speed. The first trusts the product, so a node that understates its runtime passes. It still fails three cases of `AlarmRuleTest` without the fix of L373, and one without that of L374. |
| The fixture with a hand-over image | It expects its detached node to stay detached. | Justified: the detach had completed, and the check of the data is unchanged. |
| The simulator's deaths | They block lanes, so that the repair of a partition restores no link. | Right for a death. A node that reaches only the leader is now drawn on purpose ([L431](bugs/L431-node-reaches-one-peer.md)). |
| The simulator's copied nodes | Beside a lost disk, only expendable nodes are copied. | Justified: the other cases wait for `--without`, as documented. |
| `models/formation.pml` | It exempts a machine from a backup beside unmounted disks or later members. | It applies only to the new fault. The first case is the twin of [L60](bugs/L60-power-on-serves-earlier-cut.md), which only the simulator checks. |

The other changes are stricter, move code, end an expected failure, or follow a change of the right answer:

| Test | Why it is as strict |
|---|---|
| `PagesThatWereOnlyWrittenBackSurviveADrop`, `HomeThatAdoptedNewerPagesIsDroppedAtOnce` | The drop is now right, and both read the pages. `WriteAfterAPublicationMarksTheNodeAgain` has the refusal. |
| Two tests of `SpoolMoveTest` are deleted, and `DropJobTest` kills the host. | A running job has no idle home and no replica. |
| The two tests of hand-overs in job_service_test.cc | The first compares the size of 1,500 equal lines, and requires a redirection. The second breaks the link at 50 instants. |
| `LeaderRestartsInAReassignmentDuringAnOutage`, `SlowStepDoesNotThrottleAJob` | They forbid the restore and the writeback that they required. |
| `PowerOnKeepsTheDamageUntilTheScrubEnds` waits 100 ms more. | It now reads etcd's record, which precedes the leader's. The redundancy is understated meanwhile, and its assertions are unchanged. |
| `test_cut_syncs_open_files_and_those_that_children_have_closed` writes only in the first process. | The next one dirtied the files after the cut. Its assertions are unchanged. |
| `test_only_the_last_process_of_a_task_is_done` counts the starts. | It still requires that only the last process is done. It no longer bounds the number of starts. |
| `view-change-alarm` waits for a reply after a retried freeze. | It requires `completed`, where it accepted a commit. It kills a former host only if the record calls it droppable, so only scripted tests check that it becomes so. |
| `AlarmFreesTheImagesOfACheckpoint` | It waits for the images on each node. Its assertions are unchanged. |
| `FreezeMeetsItsDeadlineOnASharedDisk` | Its disks report one file system, or one physical disk. |
| `LateNodeKeepsACutThatTwoOldDisksLack` | Block images replace the lost member files, with which the nodes now wait. Its assertions are unchanged. |
| The tests of `BoundaryDiscount`, of later xz members, of a compressed file's lock and of the count parameter of `can_lose_disks` are deleted. | So is their code. A process that a cut replaces loses its file locks, which the changelog says. |
| `test_status_names_an_undeclared_file_after_a_restore` is deleted. | test_file_writers.py requires exact records, and test_file_rollback.py the name in the status. |
| The tests of orphans | They asserted [W381](bugs/W381-children-of-stopped-task.md), and now require the orphans' end. |
| The tests of SIGTERM | Those of libfloe's handler signal the session. Those of L132, L232 and H347 signal the group, so the end of a login session has no expected failure. |
| The seed of W371, and the expected failure of L56 | A scripted test replaces the seed, which was not strict. L56's test compared a constant. |
| The expected failures of W4, L57 and L60 | W4's has a real partition and is strict. The others also check the status's reason. |
| The task programs and the campaign accept `FLOE_STOPPED` and `FLOE_OUTCOME_UNKNOWN`. | The checker counts such a write as possibly applied. |
| The tests of host files and of floe-ocean's inputs | They require the refusal of what they accepted. |
| `kScriptedProbes` has more entries. | Each is a new probe, which the default seeds need not reach. |

## Changes to existing tests from 66acf68 to 36616be

A developer (a model) who had written none of them read each change that modifies or deletes a line of a test, an oracle, a checker or a model,
both against 66acf68 and commit by commit. These had loosened something:

| Test | Change | Now |
|---|---|---|
| `models/formation.pml` | A reinstalled machine kept the seal that its `members.json` names (ded59ea). | It loses it. Spin finds no error, and each of the 13 rules is still needed. |
| `SharedUplinkTest` | Five consecutive writers replaced six alternating ones (2a4167c). | Both run. |
| The test of K54 | A requested checkpoint replaced the periodic ones (73cecbc). | Both run. |
| The test of H30 | Its limit rose from 20 to 60 s with the fix (e2cf401). | 20 s. It takes 11.0 to 11.6 s. |
| The test of H20 | 20 to 90 s (e2cf401) | 35 s, the manual's bound. It takes 16.9 to 17.4 s. |
| The test of K29 | 15 to 60 s (e2cf401) | 30 s. It takes about 14.8 s, and failed 1 of 5 runs with 15 s. |
| The test of K28 | A deadline of 8 s became 30 s (ba3ad30). | 15 s. It takes 7.1 to 7.2 s, which is the lease. |
| `AlarmDuringMoveTest` | Its working set shrank by a fifth (e6a13b6), and it was deleted with the fix that it tested (4cf253f). | [L48](bugs/L48-alarm-after-task-move.md) has since been fixed, and its test on real processes is no longer an expected failure. |
| The test of L15's laptop | An expected failure that required a redundancy of 2 became a test of 1 (f705392). | Both run. [L15](bugs/L15-staggered-shutdown.md) shows that no fix is possible. |

The times are of five runs on a busy machine. The first limits of H30, H20, K29 and K28 were those of expected failures, which no code had met.
The tests of H62, K18, L29 and L90 likewise went from a short limit to the harness's default with their fixes. No promise bounds those times.
Seeds 41009064 and 41009614 became the scripted tests of L103 and H104, and still pass.

The other changes are stricter, move code, or follow a fix that changed the right answer:

| Test | Why it is as strict |
|---|---|
| `CutOracle` accepts the thaw after a node's restart (L96). | Only once that process has been replaced, not in an outage, and never for an operator's freeze. |
| `HostOfATaskThatNoHeartbeatReportedIsNotDroppedAsAReader` expects `degraded` (L53). | It still forbids the host's drop. |
| `HomeThatAdoptedNewerPagesIsNotDropped` cuts the writer off (L7). | A drop is right once the hand-over image is saved, which `sim/handover_image_test.cc` checks. |
| `PowerOnStopsIfANodeWithMemoryAnswersAtTheLastMoment` has no unsaved write (L9). | With one, the power-on must wait, which `StaleState` checks. It tries 100 timings, not 20. |
| `LateNodeKeepsACutThatTwoOldDisksLack` removes two member files (L31). | The old disks would otherwise wait. It powers on 70 times, not twice. |
| `TwoMachinesFromABackupWaitForTheSeedsThatWereAddedLater` (L60) | It requires the newer cut to be restored, where its predecessor only required it to be kept. |
| `DescendantIsAcceptedUntilItsAncestryIsTruncatedAndAForkNever` (L31) | It refuses what cannot be told from a fork. |
| `LaptopThatSuspendsBeforeItsOwnDetachEndsJoinsAfterTheResume` sets `may_rejoin` (L2). | An operator's detach is final, which `LaptopHalt` checks. |
| Two tests expect exit code 3 for a cut that is known to be unreadable (L50). | Exit code 0 was the bug. |
| The campaign's `shutdown` and the package test expect a freeze on up to three nodes (L15). | Neither allows a loss. |
| `OnlyNodeWithMemoryAnswersJustAfterAFormation` waits 30 s, not 5 s (L303). | It requires the unsaved write in the first generation, where it accepted a restore. |
| `test_define_mode_may_span_steps` replaced a test that set a filter in a later step (L341). | It is not: that call now fails, and the changelog says so. The probe that allowed it changed the file (L340), and a pause always broke it. |
| `ThawEndsAndALaterRestoreIsNotAffected` loses its nodes after the restore has begun (L360). | Its assertions are unchanged. The former scenario is a new test, which requires a refusal that discards nothing. |
| `FormationOfALargeClusterIsSealedBeyondOneRack` shares its body with a second case (L320). | It counts only participants' seals, against the same bound. |
| Two tests of Btrfs quotas use 64 MiB for 32, and fill 280 MiB for 200 (L330). | etcd's share of the quota fell, so more must fit, and a shortage begins later. |

## Changes to existing tests since 3ba315a6

The verdicts are model-labelled. Independent testers (models) read the changes to the tests of files, MPI jobs and the group oracle. These are weaker:

| Test | What changed | Why |
|---|---|---|
| Nine tests of `test_file_rollback.py`, three of `test_backup_files.py` | They expect a pause, and resume the job. | A rollback without proof now pauses it. |
| `test_file_that_a_new_process_erases_is_named`; the case `changed_program` | An easier trigger; removed | More files are continued, and a checkpoint replaces only a pipeline. |
| `LaptopsThatRunLowTogetherAllLeaveInTime` | The batteries run low 1.85 s later. The former instant is an expected failure. | It passed by its timing alone ([L918](bugs/L918-laptops-miss-their-detaches.md)). No second reader has checked this change. |
| `test_recreated_files.py` | A large file is copied by each process. | No erasure goes without a copy. |
| `WriteOfAnotherProgram...Renamed` | The other program's file is expected as `new.floe-1`. | |
| `test_open_file_that_libfloe_cannot_flush_is_named` | No longer has a mapping, a gzip file or `os.open` | Those are now flushed. |
| `GroupOracle::check_access` | An ended client may use the old pages until its node's rollback ends. | The simulated mapping disconnects no client. It tolerates a store that is then discarded, and no stale read. |

`OneTaskYieldsWhileAnotherWaitsInACollective` is as strict on results, but expects a deferral, so only job_interleaving_test.cc still proves a withdrawal. Two bounds of the new `congestion_test.cc` were
raised before their first commit, from 1 to 2 s and from 30 to 80 s, after the fix had missed them.
