# Races in tests

CI refused a submission because a job had become fast enough to end before the fault that it was to survive. A model then read every
end-to-end test for that kind of race: what happens on a machine that is 3 times as fast, or 5 times as slow? No assertion was removed.

`StepGate` (tests/harness/step_gate.py) holds a job of any program from a given step on, and lets it reach a step boundary for each cut or move.

| Test | What raced | What synchronizes now |
|---|---|---|
| `test_the_ocean_model_survives_an_outage_with_nobody_present` | 6,000 steps (about 1 s) against the UPS driver's and the node's polls (up to 2 s) | A `StepGate` at step 3,000 until the cluster serves again. The test also asserts that the restored job is mid-run. |
| `test_a_flapping_supply_causes_one_freeze_and_an_operators_freeze_never_thaws` | Two changes through NUT's driver, against the 5 s after which the mains counts as stable | A mock server, which changes at once. The other tests of the file keep the real one. |
| `test_freeze_that_interrupts_a_job_is_not_safe` | The region exists before any task is in its step. The flush had the last 0.8 s of the deadline. | It waits for the step's first write, and the flush has 2 s. |
| `test_former_host_is_dropped_only_if_its_files_are_synced` | The node could sync between the count of unwritten pages and its death. | It is stopped before the count. |
| `test_cut_at_a_yield_keeps_the_step_of_each_task`, `test_cut_inside_different_steps_interrupts_a_restartable_job` | The freeze, against the tasks that drift ahead of task 0 | They wait for the step count of every task. |
| `test_drifting_job_stops_at_one_step_for_cuts_and_moves` | The detach and the freeze could stop the job at the same step. | It waits for a step between them. |
| `test_balancing_does_not_pause_a_job_whose_program_was_rebuilt` | The rebuild, against the balancer's first move after 1 s | A `StepGate` until the rebuild |
| `test_a_node_notifies_systemd_and_serves_the_metrics_that_the_alert_rules_use` | The scrape, against the first UPS reading and the measurement of the disks | It waits for `protected`. |
| `test_node_without_descriptors_keeps_its_writes_and_its_disk` | The commands had to reach the node within the fault's 3 s. | The 3 s begin at the first logged failure. |
| `test_job_equals_the_reference_after_cuts_and_a_detach` | The job could end before the faults, and the test then passed without testing them. | A `StepGate` at half of the steps. The test asserts that the restored job is mid-run. |
| The three-dimensional jobs of tests/test_ocean.py that survive faults or a backup | About 60 s of delayed exchanges, against up to 27 s of faults | From step 100 on, each exchange waits 3 s until the last fault. |

These keep a race, since the time is what they assert, or the margin is wide. The load average was 50 to 110 on 32 cores.

| Test | Limit | Measured |
|---|---|---|
| `test_a_laptop_that_wrote_two_seconds_ago_falls_silent` | The documented 2 s | Its manifest is published after 0.56 to 0.97 s (28 runs). |
| `test_broken_link_of_the_leader_delays_a_freeze_by_at_most_7_seconds` | 7.5 s | 5.86 to 6.04 s (25 runs), nearly all of it timers |
| `test_ocean_is_bit_identical_after_balancing` | A task moves before step 1,400. Later steps get more competitors. | Step 167 to 230 (6 runs) |
| `test_interrupted_restart_leaves_every_node_active` | The restarted nodes must miss a timeout of 50 ms. | The whole restart takes 0.72 to 0.96 s (4 runs). |

## The files test_[a-l]*.py, the bindings, MPI, the campaign and ctest

Some of the tests also ran with a pause of 1.5 to 4 s after each command, which stands for a fast machine. The 110 ctest cases with real time, sockets, threads
or etcd passed 40 times each, and `ServesOnlyWithMajority` and ten others 150 times more, without sanitizers. One intermittent failure was the product's: [W655](bugs/W655-skipped-signal-mask-filter.md).

| Test | What raced | What synchronizes now |
|---|---|---|
| The jobs of tests/test_failures.py, `test_job_survives_pause_resume_and_restore`, the campaign's `rollback` | The job's 2 or 3 s, against checkpoints and faults | A `StepGate` until the last fault |
| `test_freeze_during_a_long_step` and two more of its file | The region exists before any task is in its step. | They wait for the step's first write. |
| Three freezes that interrupt a step | The flush had the last 0.8 or 1 s of the deadline. | It has 2 s. |
| `test_no_node_exceeds_its_limit` | A limit can rise and fall between two statuses. | A sample reads the counts, a status and the disks in that order, and has the highest limit so far. |
| `test_only_cold_pages_are_written_back` | Stripes that avoid slow disks have more parity. | It counts the hot and the cold pages on the disks. |
| `test_reader_misses_no_output_of_steps_that_are_repeated` | A sleep of 2 s, against the stop of the reader | The step lasts until the restore. |
| Two tests of tests/test_core_binding.py | A sleep of 1 s, against the start of the other tasks | Each task waits until all have printed. |
| `test_sigterm_to_a_machine_keeps_the_output_of_a_wrapped_task` | A sleep of 0.1 s, against the signals to the other process groups | The task waits for a file. |
| `test_only_the_last_process_of_a_task_is_done` | The pause, against the start of the moved task | It waits for two steps. |
| `test_incomplete_save_never_counts` | The signal, against the trap of rank 0 | It waits for both ranks. |
| `test_detach_does_not_hide_an_old_disk` | It copied the disk of a running node. | The node is paused. |
| `test_detach_under_load` | The ocean job could end before the detaches, and the test then passed without moving it. | A `StepGate` at half of the steps |
| `test_earlier_deadline_overtakes_a_slow_detach...` | One status, against the report of a node at 20 kB/s after a view change (1 of 12 runs under load) | It waits for the state, and requires that the slow detach is still open. |
| The callers of `list_processes` | `floe tasks` omits the process ids of a node that needs over 0.5 s. | It waits for every id. |

`test_backup_outlasts_the_expiry_of_its_cut` keeps a race: its commands take 0.3 to 0.4 s, and the backup 7 to 12 s (3 runs). A lower disk rate would slow both.
