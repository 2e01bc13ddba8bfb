# H32: `floe up` failed beside an invited machine, and ignored edited configurations

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** It timed out on `frozen` while an invited machine ran. `up --node` reverted renumbered seeds. With
  `disk_directory` set, it advised deleting the cluster.
- **Cause:** A leader does not restore a freeze by itself while a node has its memory. The addresses and the disks' paths came
  from the defaults.
- **Fix:** `floe up` requests the restore once all of its nodes answer as restarted. It reads addresses and paths from each
  node.toml.
- **Test:** `test_up_restores_the_freeze_while_an_invited_machine_runs`, `test_restart_of_a_node_keeps_renumbered_seeds` and
  `test_up_finds_the_disk_that_disk_directory_names` in tests/test_power_on_progress.py.
