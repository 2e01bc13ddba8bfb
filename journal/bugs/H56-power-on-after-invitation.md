# H56: `floe up --cut` failed after an unused invitation

State: fixed

- **Found by** an independent tester (a model). It said `the cluster has no node 3`.
- **Cause.** Its restore named every absent directory, member or not.
- **Fix.** The power-on takes the cut itself, and the restore that may follow it names only members.
- **Cost.** None.
- **Tests.** `test_power_on_with_a_cut_ignores_an_unused_invitation` in `tests/test_request_outcomes.py`.
