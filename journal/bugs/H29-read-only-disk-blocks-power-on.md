# H29: One read-only disk of three blocked the power-on

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The state stayed `restoring`, and the status named no cause.
- **Cause:** The restore takes in every node that answers, and a cluster of three needed the seal of each.
- **Fix:** A publication does without the seals of a minority whose nodes report a failed disk.
- **Test:** `test_power_on_of_three_nodes_tolerates_a_read_only_disk` in tests/test_power_on_progress.py.
