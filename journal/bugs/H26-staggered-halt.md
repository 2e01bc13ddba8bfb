# H26: A power-on needed the machine that had halted last

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** After a freeze, five machines halted in turn. With four of them up, the power-on waited for the fifth without
  end.
- **Cause:** The frozen leader reduced the controllers to the machines that still ran, and finally to itself. A formation needs a
  majority of the controllers.
- **Fix:** While frozen, silent controllers are replaced only if their number stays the same, unless a node is leaving.
- **Cost:** A small frozen cluster has no leader once most of its controllers have halted.
- **Test:** `test_power_on_does_not_need_the_machine_that_halted_last` in tests/test_power_on_progress.py.
