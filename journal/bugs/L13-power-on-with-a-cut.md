# L13: `floe up --cut` restored the last cut first

State: fixed

- **Found by** an independent tester (a model). A freeze in between expired the requested cut, and the last cut's jobs truncated
  their files.
- **Cause.** The command waited for an ordinary power-on, and then sent a restore.
- **Fix.** The nodes get the cut when they start, and report it to the leader, which may be a machine that `floe up` did not start.
  Every restore that no operator has requested uses it. A cut that is not retained fails the power-on before anything is restored.
  If the other machines have already started the cluster by themselves, the command sends a restore.
- **Cost.** None.
- **Tests.** `test_power_on_with_a_cut_restores_no_other` and `test_power_on_with_a_cut_restores_no_other_if_an_invited_machine_leads`
  in `tests/test_request_outcomes.py`.
