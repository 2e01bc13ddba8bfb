# H1: A failed power-on ignored the nodes that started late

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** With one damaged disk and two late nodes the restore failed, and the state stayed `restoring` after they had
  started.
- **Cause:** The restore records no process id for a node that it leaves out, and the retry watched only nodes with one.
- **Fix:** A failed restore is repeated when a member that it left out answers, unless `--without` names it.
- **Test:** `test_failed_power_on_continues_when_the_late_nodes_start` in tests/test_power_on_progress.py.
