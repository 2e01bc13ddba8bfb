# H101: A failed `restore --without` blocked the power-on

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** Three of eight nodes were late, and a restore without them failed. They then started, and the cluster stayed `restoring`.
- **Cause:** The automatic retry kept the failed request's absent nodes, and ignored their answers.
- **Fix:** The retry includes those that answer.
- **Cost:** None.
- **Test:** `test_power_on_continues_when_the_nodes_of_a_failed_restore_without_them_start` in tests/test_absent_nodes.py.
