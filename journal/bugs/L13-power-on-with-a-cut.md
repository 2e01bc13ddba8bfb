# L13: `floe up --cut` restored the last cut first

State: partly fixed

- **Found by** an independent tester (a model). A freeze in between expired the requested cut, and the last cut's jobs truncated
  their files.
- **Cause.** The command waited for an ordinary power-on, and then sent a restore.
- **Fix.** The nodes get the cut when they start, and the power-on restores it. A cut that is not retained fails the power-on
  before anything is restored. If a machine that `floe up` did not start leads the power-on, the command still sends a restore
  afterwards.
- **Cost.** None.
- **Tests.** `test_power_on_with_a_cut_restores_no_other` in `tests/test_request_outcomes.py`.
  `test_power_on_with_a_cut_restores_no_other_if_an_invited_machine_leads` there is the expected failure for the open case.
